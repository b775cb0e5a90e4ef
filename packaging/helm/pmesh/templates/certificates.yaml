{{- if not .Values.certificates.issuer }}
# Whoever may ask this issuer for a certificate can take any role in the mesh. So keep the namespace
# for the mesh, or limit each request with cert-manager's approver-policy.
apiVersion: cert-manager.io/v1
kind: Issuer
metadata: {name: {{ .Release.Name }}-self-signed}
spec: {selfSigned: {}}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: {{ .Release.Name }}-authority
  # The nodes' volumes outlive the release too.
  annotations: {helm.sh/resource-policy: keep}
spec:
  isCA: true
  commonName: {{ .Release.Name }}-authority
  secretName: {{ .Release.Name }}-authority
  duration: 87600h
  privateKey: {algorithm: ECDSA, size: 256, rotationPolicy: Never}
  usages: [cert sign, crl sign]
  issuerRef: {name: {{ .Release.Name }}-self-signed}
---
apiVersion: cert-manager.io/v1
kind: Issuer
metadata: {name: {{ .Release.Name }}}
spec: {ca: {secretName: {{ .Release.Name }}-authority}}
{{- end }}
{{- range .Values.staff }}
---
{{ include "pmesh.certificate" (list $ .role .name) }}
{{- end }}
