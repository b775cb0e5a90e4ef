# Three nodes that are both the roots and one cell's wardens.
apiVersion: v1
kind: Service
metadata: {name: pmesh-control}
spec:
  clusterIP: None
  # No node is ready before it has found the others.
  publishNotReadyAddresses: true
  selector: {app: pmesh-control}
  ports: [{name: mesh, port: 7000}, {name: web, port: 7080}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: pmesh-control}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: pmesh-control}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: control}
spec:
  serviceName: pmesh-control
  replicas: 3
  # A first or cold start needs all roots. Updates still go one at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 15
  selector: {matchLabels: {app: pmesh-control}}
  template:
    metadata: {labels: {app: pmesh-control}}
    spec:
      securityContext: {runAsNonRoot: true, runAsUser: 7000, fsGroup: 7000, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      automountServiceAccountToken: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: pmesh-control}}}
      containers:
        - name: control
          image: pmesh
          env:
            - {name: NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: AT, value: "pmesh-control.$(NAMESPACE).svc:7000"}
            - {name: NODES, value: "control-0=control-0.$(AT),control-1=control-1.$(AT),control-2=control-2.$(AT)"}
            # A pod comes back at a new address.
            - {name: PMESH_JAVA_OPTS, value: -XX:MaxRAMPercentage=50 -Dsun.net.inetaddr.ttl=2}
          args: [node, control, --name=$(NAME), --dir=/data/node, --credentials=/credentials, --listen=0.0.0.0, --web-port=7080,
            --roots=$(NODES), --cell=cell0, --wardens=$(NODES)]
          startupProbe: {httpGet: {path: /health/live, port: 7080}, failureThreshold: 60}
          livenessProbe: {httpGet: {path: /health/live, port: 7080}, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /health/ready, port: 7080}, timeoutSeconds: 5}
          resources: {requests: {cpu: "1", memory: 2Gi}, limits: {memory: 2Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /data}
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
              csi.cert-manager.io/uri-sans: spiffe://cluster.local/pmesh/control/${POD_NAME}
              csi.cert-manager.io/dns-names: ${POD_NAME}.pmesh-control.${POD_NAMESPACE}.svc
              csi.cert-manager.io/key-usages: digital signature,key encipherment,server auth,client auth
              csi.cert-manager.io/fs-group: "7000"
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 50Gi}}}
