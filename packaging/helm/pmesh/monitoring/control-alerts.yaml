# For the control nodes of one mesh. Each target needs the labels job="pmesh-control", pod and cell.
groups:
  - name: pmesh-control
    rules:
      - alert: PmeshNoLeader
        expr: absent(pmesh_root_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No root leads. Services refuse once their reserves run out, after 90 s by default.
      - alert: PmeshCellCannotGrant
        expr: sum by (cell) (pmesh_grant_seconds{as="warden"} > bool 0) < 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Fewer than two wardens of {{ $labels.cell }} give leases.
      - alert: PmeshNodeDown
        expr: up{job="pmesh-control"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pod }} does not answer. Restart no other node until it is back."
      - alert: PmeshNodeNotReady
        expr: pmesh_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pod }} is not ready. Its /health/ready says why."
      - alert: PmeshFenceDelayed
        expr: min(pmesh_clear_version and on (pod) pmesh_ready == 1) < max(pmesh_policy_version{as="root"})
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: The newest policy has not been fenced for longer than a reserve. `pmesh status` says who delays it.
      - alert: PmeshAuditNotWritable
        expr: pmesh_audit_writable == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The audit's disk on {{ $labels.pod }} is full or failing. With a second, its cell takes no records.
      - alert: PmeshAuditNotRepaired
        expr: pmesh_audit_repair_lag_seconds > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pod }} cannot compare its audit with another warden's, so some records may lack a copy."
      - alert: PmeshCertificateExpiring
        expr: min by (role, name) (pmesh_certificate_left_seconds)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The credentials of {{ $labels.role }} {{ $labels.name }} expire in {{ $value | humanizeDuration }}.
