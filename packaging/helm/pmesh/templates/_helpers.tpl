{{- define "pmesh.image" -}}
{{ printf "%s:%s" .Values.image.repository (default .Chart.AppVersion .Values.image.tag) | quote }}
{{- end }}

{{- define "pmesh.issuer" -}}
{{ default .Release.Name .Values.certificates.issuer }}
{{- end }}

{{- /* Every control node's certificate has this name too, for whoever calls it by its IP address. */}}
{{- define "pmesh.domain" -}}
{{ .Release.Name }}-control.{{ .Release.Namespace }}.svc
{{- end }}

{{- /* NAME=HOST:PORT for each node of a group. Takes the top, the group and its size. */}}
{{- define "pmesh.members" -}}
{{- $top := index . 0 }}
{{- $all := list }}
{{- range $i := until (int (index . 2)) }}
{{- $name := printf "%s-%s-%d" $top.Release.Name (index $ 1) $i }}
{{- $all = append $all (printf "%s=%s.%s:%d" $name $name (include "pmesh.domain" $top) (int $top.Values.control.port)) }}
{{- end }}
{{- join "," $all }}
{{- end }}

{{- define "pmesh.rootAddresses" -}}
{{ regexReplaceAll "[^,=]*=" (include "pmesh.members" (list . "root" .Values.roots.count)) "" }}
{{- end }}

{{- /* A mass start should spare roots that are no wardens. */}}
{{- define "pmesh.wardenAddresses" -}}
{{- $all := list }}
{{- range concat .Values.cells (ternary (list) (list "root") (empty .Values.roots.cell)) }}
{{- $all = append $all (include "pmesh.members" (list $ . 3)) }}
{{- end }}
{{- regexReplaceAll "[^,=]*=" (join "," $all) "" }}
{{- end }}

{{- define "pmesh.pod" -}}
securityContext:
  runAsNonRoot: true
  runAsUser: 7000
  fsGroup: 7000
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
automountServiceAccountToken: false
# Kubernetes would else set PMESH_CONTROL_PORT and others, which Spring reads as properties.
enableServiceLinks: false
{{- end }}

{{- define "pmesh.container" -}}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end }}

{{- /* The volumes of every pod. Takes the top, ROLE/NAME and the host names. */}}
{{- define "pmesh.volumes" -}}
{{- $top := index . 0 -}}
volumes:
  - {name: tmp, emptyDir: {}}
  - name: credentials
    csi:
      driver: csi.cert-manager.io
      readOnly: true
      volumeAttributes:
        csi.cert-manager.io/issuer-name: {{ include "pmesh.issuer" $top }}
        csi.cert-manager.io/uri-sans: spiffe://{{ $top.Values.certificates.trustDomain }}/pmesh/{{ index . 1 }}
        {{- with index . 2 }}
        csi.cert-manager.io/dns-names: {{ . }}
        {{- end }}
        csi.cert-manager.io/key-usages: digital signature,key encipherment,server auth,client auth
        csi.cert-manager.io/fs-group: "7000"
{{- end }}

{{- /* A Secret with credentials. Takes the top, the role and the name. */}}
{{- define "pmesh.certificate" -}}
{{- $top := index . 0 -}}
apiVersion: cert-manager.io/v1
kind: Certificate
metadata: {name: {{ $top.Release.Name }}-{{ index . 1 }}-{{ index . 2 }}}
spec:
  secretName: {{ $top.Release.Name }}-{{ index . 1 }}-{{ index . 2 }}
  commonName: {{ index . 2 | quote }}
  subject: {organizationalUnits: [{{ index . 1 }}]}
  usages: [digital signature, client auth]
  issuerRef: {name: {{ include "pmesh.issuer" $top }}}
{{- end }}
