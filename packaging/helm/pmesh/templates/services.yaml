{{- range $name, $given := .Values.services }}
{{- $service := mergeOverwrite (deepCopy $.Values.serviceDefaults) $given }}
{{- $labels := dict "app.kubernetes.io/instance" $.Release.Name "app.kubernetes.io/component" "service" "pmesh.dev/service" $name | toJson }}
---
apiVersion: v1
kind: Service
metadata: {name: {{ quote $name }}}
spec:
  selector: {{ $labels }}
  ports: [{name: app, port: {{ $service.port }}}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ quote $name }}}
spec:
  replicas: {{ $service.replicas }}
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata: {labels: {{ $labels }}}
    spec:
      {{- include "pmesh.pod" $ | nindent 6 }}
      # Longer than Boot's graceful shutdown, so that the enforcer gives its reserve back and delays no fence.
      terminationGracePeriodSeconds: 45
      topologySpreadConstraints:
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - {topologyKey: {{ . }}, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {{ $labels }}}}
        {{- end }}
      containers:
        - name: service
          image: {{ quote $service.image }}
          env:
            - {name: PMESH_CREDENTIALS, value: /credentials}
            - {name: PMESH_CONTROL, value: {{ include "pmesh.wardenAddresses" $ | quote }}}
            - {name: PMESH_MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            # Empty, which means none, unless Kubernetes copies this label from the node, as it does from 1.35.
            - {name: PMESH_AVAILABILITY_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            - {name: PMESH_PANEL_HOST, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: PMESH_PANEL_PORTS, value: {{ quote $service.panelPort }}}
            - {name: JAVA_TOOL_OPTIONS, value: "-javaagent:/tmp/pmesh-agent.jar"}
            - {name: SERVER_PORT, value: {{ quote $service.port }}}
            # The kubelet and Prometheus have no certificate for the service's own port.
            - {name: MANAGEMENT_SERVER_PORT, value: {{ quote $service.managementPort }}}
            - {name: MANAGEMENT_SERVER_SSL_ENABLED, value: "false"}
            - {name: MANAGEMENT_ENDPOINTS_WEB_EXPOSURE_INCLUDE, value: "health,prometheus"}
            - {name: MANAGEMENT_ENDPOINT_HEALTH_PROBES_ENABLED, value: "true"}
            {{- range $service.env }}
            - {{ toJson . }}
            {{- end }}
          ports:
            - {name: app, containerPort: {{ $service.port }}}
            - {name: management, containerPort: {{ $service.managementPort }}}
            - {name: panel, containerPort: {{ $service.panelPort }}}
          startupProbe: {httpGet: {path: /actuator/health/liveness, port: management}, failureThreshold: 30}
          livenessProbe: {httpGet: {path: /actuator/health/liveness, port: management}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /actuator/health/readiness, port: management}, timeoutSeconds: 5}
          resources: {{ toJson $service.resources }}
          {{ include "pmesh.container" $ }}
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      initContainers:
        - name: agent
          image: {{ include "pmesh.image" $ }}
          command: [sh, -c, "cp /opt/pmesh/lib/pmesh-agent-*.jar /tmp/pmesh-agent.jar"]
          {{ include "pmesh.container" $ }}
          volumeMounts: [{name: tmp, mountPath: /tmp}]
      {{- $identity := printf "%s/%s" (ternary "trial" "service" $service.trial) $name }}
      {{- include "pmesh.volumes" (list $ $identity (printf "%s,%s.%s.svc" $name $name $.Release.Namespace)) | nindent 6 }}
{{- end }}
