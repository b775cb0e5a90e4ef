{{- if .Values.monitoring.enabled }}
{{- $labels := toJson .Values.monitoring.labels }}
{{- $secret := print .Release.Name "-plain-prometheus" }}
{{ include "pmesh.certificate" (list . "plain" "prometheus") }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata: {name: {{ .Release.Name }}-control, labels: {{ $labels }}}
spec:
  selector: {matchLabels: {app.kubernetes.io/instance: {{ .Release.Name }}, app.kubernetes.io/component: control}}
  podMetricsEndpoints:
    - port: web
      path: /metrics
      scheme: https
      interval: 10s
      tlsConfig:
        serverName: {{ include "pmesh.domain" . }}
        ca: {secret: {name: {{ $secret }}, key: ca.crt}}
        cert: {secret: {name: {{ $secret }}, key: tls.crt}}
        keySecret: {name: {{ $secret }}, key: tls.key}
      relabelings:
        - {targetLabel: job, replacement: pmesh-control}
        - {targetLabel: cell, sourceLabels: [__meta_kubernetes_pod_label_pmesh_dev_cell]}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata: {name: {{ .Release.Name }}-services, labels: {{ $labels }}}
spec:
  selector: {matchLabels: {app.kubernetes.io/instance: {{ .Release.Name }}, app.kubernetes.io/component: service}}
  podMetricsEndpoints:
    - port: management
      path: /actuator/prometheus
      scheme: http
      relabelings:
        - {targetLabel: service, sourceLabels: [__meta_kubernetes_pod_label_pmesh_dev_service]}
{{- range list "control" "services" }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata: {name: {{ $.Release.Name }}-{{ . }}, labels: {{ $labels }}}
spec:
  {{- $.Files.Get (printf "monitoring/%s-alerts.yaml" .) | nindent 2 }}
{{- end }}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ .Release.Name }}-dashboards, labels: {grafana_dashboard: "1"}}
data:
  {{- (.Files.Glob "monitoring/*.json").AsConfig | nindent 2 }}
{{- end }}
