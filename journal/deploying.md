# A chart that cannot be run here

**Problem.** There was no way to deploy. The earlier manifests (taken out in 213a6871) had gone stale unseen: they did not found the control plane, named no machine or availability zone, and probed a service by its TCP port.
Their one test parsed the command line. No container engine runs where this is built.

## Founding

| Option | Outcome |
| --- | --- |
| A post-install hook | No. A reinstall after lost volumes would found a new control plane in silence, and GitOps tools run such hooks at every sync. |
| A value `found: true` | No. It stays in the values file, and founds again after the next loss. |
| `kubectl exec` in a root | No. A root's pod would need an admin's certificate. |
| A suspended CronJob, as a template for `kubectl create job` | Chosen. It runs only by hand, and its certificate lives as long as its pod. |

## How to check it

| Option | Outcome |
| --- | --- |
| kubeconform | Not in Debian or conda-forge. The real API server is, and also checks Pod Security and lets the controllers make the pods. It was run once by hand, since the CRDs are other projects' files. |
| Parse the rendered arguments | Kept for the other shapes. It cannot see a wrong name, certificate or probe. |
| Run the rendered pods as processes | Chosen, as `RenderedPodsTest`. It swaps the mounts for folders, `0.0.0.0` for a loopback address, and DNS for a hosts file. It does not run the launcher `pmesh`. |

## Alerts

A first `FenceDelayed` used `pmesh_fence_delayed_by`. By reasoning, not from a run: under consent there is a new edition several times a second, so some instance of a large service lags at every scrape, and the alert would never rest.
It now compares policy versions, and so misses a stuck member's choice. `ServiceHasNoLease` and `CellCannotGrant` cover its usual causes.

Control nodes and services both export `pmesh_refusals_total` and `pmesh_policy_version`, with other labels. So each query names a label, and the test matches labels too.
