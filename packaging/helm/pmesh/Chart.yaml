apiVersion: v2
name: pmesh
description: The control plane of Purpose Mesh, its monitoring, and guarded Spring services
type: application
version: 0.2.0
appVersion: 0.2.0
kubeVersion: ">=1.30.0-0"
