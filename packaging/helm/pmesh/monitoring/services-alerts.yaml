# For services that have the Spring starter. Each target needs the labels pod and service.
groups:
  - name: pmesh-services
    rules:
      - alert: PmeshServiceHasNoLease
        expr: pmesh_lease_seconds == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.pod }} of {{ $labels.service }} has no lease, and refuses its work."
      - alert: PmeshServiceRefuses
        expr: sum by (service, reason) (rate(pmesh_refusals_total{reason!=""}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.service }} keeps refusing transfers for {{ $labels.reason }}."
      - alert: PmeshServiceBeginsToBlock
        expr: >-
          sum by (service) (rate(pmesh_checks_total{result="blocked"}[5m]))
          > 1 + 10 * sum by (service) (rate(pmesh_checks_total{result="blocked"}[1h] offset 30m))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.service }} blocks far more than before. `pmesh audit flows` shows what."
      - alert: PmeshTrialLosesFindings
        expr: pmesh_trial_reporting == 0 or increase(pmesh_trial_findings_dropped_total[10m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The trial of {{ $labels.service }} cannot report all that it finds, so its report is incomplete.
