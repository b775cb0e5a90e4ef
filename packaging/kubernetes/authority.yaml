# Whoever may ask this issuer for a certificate can take any role in the mesh. So keep the namespace
# for the mesh, or limit each request with cert-manager's approver-policy.
apiVersion: cert-manager.io/v1
kind: Issuer
metadata: {name: pmesh-root}
spec: {selfSigned: {}}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata: {name: pmesh-authority}
spec:
  isCA: true
  commonName: pmesh-authority
  secretName: pmesh-authority
  duration: 87600h
  privateKey: {algorithm: ECDSA, size: 256, rotationPolicy: Never}
  usages: [cert sign, crl sign]
  issuerRef: {name: pmesh-root}
---
apiVersion: cert-manager.io/v1
kind: Issuer
metadata: {name: pmesh}
spec: {ca: {secretName: pmesh-authority}}
