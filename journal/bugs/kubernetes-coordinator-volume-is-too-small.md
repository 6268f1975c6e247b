# A coordinator's volume in deploy/kubernetes.yaml was too small

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** It stored 2.7 GB of results in a volume of 2Gi.
- **Cause.** Coordinators use a quarter of `--max-spill-size`, which that file sets to 40 GB.
- **Fix.** The volume has 12Gi.
- **Cost.** Ephemeral storage. The file was not run in Kubernetes.
- **Test.** `regression/operation/kubernetes_coordinator_volume_is_too_small.py`.
