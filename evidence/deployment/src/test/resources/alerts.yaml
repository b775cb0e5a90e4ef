# For promtool: each alert is silent while all is well, and fires once after its fault.
rule_files:
  - ../../../../../packaging/helm/pmesh/monitoring/*-alerts.yaml
tests:
  - name: PmeshNoLeader
    interval: 1m
    input_series:
      - {series: 'pmesh_root_leader{pod="a"}', values: 1x4 0x20}
      - {series: 'pmesh_root_leader{pod="b"}', values: 0x25}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PmeshNoLeader", alertstate="firing"})', eval_time: 4m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PmeshNoLeader", alertstate="firing"})', eval_time: 7m, exp_samples: [{labels: '{}', value: 1}]}
  - name: PmeshCellCannotGrant
    interval: 1m
    input_series:
      - {series: 'pmesh_grant_seconds{as="warden", cell="c", pod="a"}', values: 4x25}
      - {series: 'pmesh_grant_seconds{as="warden", cell="c", pod="b"}', values: 0x25}
      - {series: 'pmesh_grant_seconds{as="warden", cell="c", pod="c"}', values: 4x4 0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PmeshCellCannotGrant", alertstate="firing"})', eval_time: 4m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PmeshCellCannotGrant", alertstate="firing"})', eval_time: 7m, exp_samples: [{labels: '{}', value: 1}]}
  - name: PmeshNodeDown
    interval: 1m
    input_series:
      - {series: 'up{job="pmesh-control"}', values: 1x4 0x20}
      - {series: 'up{job="other"}', values: 0x25}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PmeshNodeDown", alertstate="firing"})', eval_time: 4m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PmeshNodeDown", alertstate="firing"})', eval_time: 8m, exp_samples: [{labels: '{}', value: 1}]}
  - name: PmeshNodeNotReady
    interval: 1m
    input_series:
      - {series: 'pmesh_ready', values: 1x4 0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PmeshNodeNotReady", alertstate="firing"})', eval_time: 4m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PmeshNodeNotReady", alertstate="firing"})', eval_time: 11m, exp_samples: [{labels: '{}', value: 1}]}
  - name: PmeshFenceDelayed
    interval: 1m
    input_series:
      - {series: 'pmesh_ready{pod="a"}', values: 1x25}
      - {series: 'pmesh_clear_version{pod="a"}', values: 1x25}
      - {series: 'pmesh_policy_version{as="root", pod="a"}', values: 1x4 2x20}
      - {series: 'pmesh_ready{pod="starting"}', values: 0x25}
      - {series: 'pmesh_clear_version{pod="starting"}', values: 0x25}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PmeshFenceDelayed", alertstate="firing"})', eval_time: 4m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PmeshFenceDelayed", alertstate="firing"})', eval_time: 9m, exp_samples: [{labels: '{}', value: 1}]}
  - name: PmeshAuditNotWritable
    interval: 1m
    input_series:
      - {series: 'pmesh_audit_writable', values: 1x4 0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PmeshAuditNotWritable", alertstate="firing"})', eval_time: 4m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PmeshAuditNotWritable", alertstate="firing"})', eval_time: 7m, exp_samples: [{labels: '{}', value: 1}]}
  - name: PmeshAuditNotRepaired
    interval: 1m
    input_series:
      - {series: 'pmesh_audit_repair_lag_seconds', values: 1x4 60+60x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PmeshAuditNotRepaired", alertstate="firing"})', eval_time: 4m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PmeshAuditNotRepaired", alertstate="firing"})', eval_time: 17m, exp_samples: [{labels: '{}', value: 1}]}
  - name: PmeshCertificateExpiring
    interval: 1m
    input_series:
      - {series: 'pmesh_certificate_left_seconds{role="service", name="ads"}', values: _x5 86400x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PmeshCertificateExpiring", alertstate="firing"})', eval_time: 4m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PmeshCertificateExpiring", alertstate="firing"})', eval_time: 17m, exp_samples: [{labels: '{}', value: 1}]}
  - name: PmeshServiceHasNoLease
    interval: 1m
    input_series:
      - {series: 'pmesh_lease_seconds', values: 1x4 0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PmeshServiceHasNoLease", alertstate="firing"})', eval_time: 4m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PmeshServiceHasNoLease", alertstate="firing"})', eval_time: 7m, exp_samples: [{labels: '{}', value: 1}]}
  - name: PmeshServiceRefuses
    interval: 1m
    input_series:
      - {series: 'pmesh_refusals_total{service="ads", reason="no_zone"}', values: 3x15 4+1x20}
      - {series: 'pmesh_refusals_total{cause="no_zone"}', values: 0+1x40}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PmeshServiceRefuses", alertstate="firing"})', eval_time: 15m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PmeshServiceRefuses", alertstate="firing"})', eval_time: 30m, exp_samples: [{labels: '{}', value: 1}]}
  - name: PmeshServiceBeginsToBlock
    interval: 1m
    input_series:
      - {series: 'pmesh_checks_total{service="ads", result="blocked"}', values: 0+120x120 14400+12000x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PmeshServiceBeginsToBlock", alertstate="firing"})', eval_time: 120m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PmeshServiceBeginsToBlock", alertstate="firing"})', eval_time: 138m, exp_samples: [{labels: '{}', value: 1}]}
  - name: PmeshTrialLosesFindings
    interval: 1m
    input_series:
      - {series: 'pmesh_trial_reporting', values: 1x4 0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PmeshTrialLosesFindings", alertstate="firing"})', eval_time: 4m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PmeshTrialLosesFindings", alertstate="firing"})', eval_time: 17m, exp_samples: [{labels: '{}', value: 1}]}
