image:
  # Build it with packaging/image/Dockerfile.
  repository: pmesh
  # By default the chart's appVersion.
  tag: ""

certificates:
  # A cert-manager Issuer of this namespace. With none, the chart makes an authority.
  issuer: ""
  trustDomain: cluster.local

roots:
  # 3 or 5
  count: 3
  # Three roots can also be one cell's wardens, which serves a few hundred enforcers. "" for none.
  cell: cell0

# More cells, each of three wardens of its own, such as [cell1, cell2]
cells: []

# For every root and warden
control:
  port: 7000
  webPort: 7080
  # More options of `pmesh node control`, such as --audit-retention-days=800
  extraArgs: []
  javaOptions: -XX:MaxRAMPercentage=50
  storage: 50Gi
  storageClass: ""
  resources:
    requests: {cpu: "1", memory: 2Gi}
    limits: {memory: 2Gi}

# Secrets with people's credentials, such as [{role: admin, name: ada}, {role: owner, name: privacy}]
staff: []

# Spring services that have the starter and Actuator, by their names in the policy. Each needs an image,
# and may have any key of serviceDefaults.
services: {}

serviceDefaults:
  # Three in each of three availability zones let a fence pass the loss of a whole one.
  replicas: 3
  # Only observe, with a trial's certificate.
  trial: false
  port: 8443
  managementPort: 8081
  panelPort: 7400
  # Give JVM options as JDK_JAVA_OPTIONS, since JAVA_TOOL_OPTIONS has the agent.
  env: []
  resources:
    requests: {cpu: "1", memory: 2Gi}
    limits: {memory: 2Gi}

monitoring:
  # Needs the Prometheus Operator.
  enabled: false
  # Those by which your Prometheus selects monitors and rules
  labels: {}
