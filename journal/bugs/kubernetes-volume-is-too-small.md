# `kubernetes.yaml` permitted more files than its volume holds

- **Found by.** A model that tested the system independently.
- **Symptom.** A worker's disk tier and spill files could reach 232 GB in a volume of 200Gi, at which Kubernetes evicts the pod.
- **Cause.** The default size of the disk tier follows the free space of the file system, not the volume's limit.
- **Fix.** The file sets `SLUICE_DISK_CACHE_SIZE`.
- **Test.** `DeploymentTest`. The file has not run on Kubernetes.
