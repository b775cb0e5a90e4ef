{{- $roots := .Values.roots }}
{{- if and $roots.cell (ne (int $roots.count) 3) }}
{{- fail "a cell has three wardens, so five roots cannot be one: set roots.cell to \"\" and list cells" }}
{{- else if not (or $roots.cell .Values.cells) }}
{{- fail "no node is a warden: set roots.cell or list cells" }}
{{- else if or (has $roots.cell .Values.cells) (has "root" .Values.cells) }}
{{- fail "cells must not list \"root\" or the roots' own cell" }}
{{- end }}
{{- $control := .Values.control }}
apiVersion: v1
kind: Service
metadata: {name: {{ .Release.Name }}-control}
spec:
  clusterIP: None
  # No node is ready before it has found the others.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/instance: {{ .Release.Name }}, app.kubernetes.io/component: control}
  ports: [{name: mesh, port: {{ $control.port }}}, {name: web, port: {{ $control.webPort }}}]
{{- range $group := prepend .Values.cells "root" }}
{{- $name := printf "%s-%s" $.Release.Name $group }}
{{- /* Each pod gets a label of the name and 11 more characters, which may have 63. */}}
{{- if gt (len $name) 52 }}
{{- fail (printf "%s has over 52 characters: shorten the release's name or the cell's" $name) }}
{{- end }}
{{- $cell := ternary $roots.cell $group (eq $group "root") }}
{{- $selector := printf "{matchLabels: {pmesh.dev/group: %s}}" $name }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ $name }}}
spec:
  maxUnavailable: 1
  selector: {{ $selector }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ $name }}}
spec:
  serviceName: {{ $.Release.Name }}-control
  replicas: {{ ternary $roots.count 3 (eq $group "root") }}
  # A first or cold start needs all roots. Updates still go one at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 15
  selector: {{ $selector }}
  template:
    metadata:
      labels:
        app.kubernetes.io/instance: {{ $.Release.Name }}
        app.kubernetes.io/component: control
        pmesh.dev/group: {{ $name }}
        pmesh.dev/cell: {{ $cell | quote }}
    spec:
      {{- include "pmesh.pod" $ | nindent 6 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {{ $selector }}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          # A cluster with no zones would run no pod otherwise.
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {{ $selector }}
      containers:
        - name: control
          image: {{ include "pmesh.image" $ }}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            # A pod comes back at a new address.
            - {name: PMESH_JAVA_OPTS, value: {{ print "-XX:+ExitOnOutOfMemoryError -Dsun.net.inetaddr.ttl=2 " $control.javaOptions | quote }}}
          args:
            - node
            - control
            - --name=$(POD)
            - --dir=/data/node
            - --credentials=/credentials
            - --listen=0.0.0.0
            - --web-port={{ $control.webPort }}
            - --roots={{ include "pmesh.members" (list $ "root" $roots.count) }}
            {{- if $cell }}
            - --cell={{ $cell }}
            - --wardens={{ include "pmesh.members" (list $ $group 3) }}
            {{- end }}
            {{- range $control.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports: [{name: mesh, containerPort: {{ $control.port }}}, {name: web, containerPort: {{ $control.webPort }}}]
          startupProbe: {httpGet: {path: /health/live, port: web}, failureThreshold: 60}
          livenessProbe: {httpGet: {path: /health/live, port: web}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /health/ready, port: web}, timeoutSeconds: 5}
          resources: {{ toJson $control.resources }}
          {{ include "pmesh.container" $ }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: tmp, mountPath: /tmp}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      {{- $domain := include "pmesh.domain" $ }}
      {{- include "pmesh.volumes" (list $ "control/${POD_NAME}" (printf "${POD_NAME}.%s,%s" $domain $domain)) | nindent 6 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $control.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ $control.storage }}}}
{{- end }}
