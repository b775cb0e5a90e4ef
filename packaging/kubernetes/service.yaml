# A Spring service with the starter. Put your own service's name and image in place of "profiles".
apiVersion: v1
kind: Service
metadata: {name: profiles}
spec:
  selector: {app: profiles}
  ports: [{name: https, port: 8443}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: profiles}
spec:
  replicas: 2
  selector: {matchLabels: {app: profiles}}
  template:
    metadata: {labels: {app: profiles}}
    spec:
      securityContext: {runAsNonRoot: true, runAsUser: 7000, fsGroup: 7000, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      # Kubernetes would else set PMESH_CONTROL_PORT and others, which Spring reads as properties.
      enableServiceLinks: false
      automountServiceAccountToken: false
      initContainers:
        - name: agent
          image: pmesh
          command: [sh, -c, "cp /opt/pmesh/lib/pmesh-agent-*.jar /tmp/pmesh-agent.jar"]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts: [{name: tmp, mountPath: /tmp}]
      containers:
        - name: profiles
          image: profiles
          env:
            - {name: JAVA_TOOL_OPTIONS, value: "-javaagent:/tmp/pmesh-agent.jar"}
            - {name: SERVER_PORT, value: "8443"}
            - {name: PMESH_CREDENTIALS, value: /credentials}
            - {name: PMESH_CONTROL, value: "control-0.pmesh-control:7000,control-1.pmesh-control:7000,control-2.pmesh-control:7000"}
          # The kubelet has no certificate of the mesh. The port opens once there is a lease.
          readinessProbe: {tcpSocket: {port: 8443}}
          resources: {requests: {cpu: "1", memory: 2Gi}, limits: {memory: 2Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - {name: tmp, emptyDir: {}}
        - name: credentials
          csi:
            driver: csi.cert-manager.io
            readOnly: true
            volumeAttributes:
              csi.cert-manager.io/issuer-name: pmesh
              csi.cert-manager.io/uri-sans: spiffe://cluster.local/pmesh/service/profiles
              csi.cert-manager.io/dns-names: profiles,profiles.${POD_NAMESPACE}.svc
              csi.cert-manager.io/key-usages: digital signature,key encipherment,server auth,client auth
              csi.cert-manager.io/fs-group: "7000"
