# `cluster restart` accepts the health of another cluster's node

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** Another cluster had taken a crashed node's ports. `restart` exited with 0, and the node exited.
- **Cause.** The launcher identified a node by `node_id`, which is equal in all local clusters.
- **Fix.** `/health` of a local cluster's node has its `cluster_id`, which `start` and `restart` compare. Earlier releases report none, so `restart` also fails if the stopped node's port answers a health check.
- **Cost.** One more request for each restart.
- **Limits.** A node of an earlier release that takes the port during the restart is still accepted.
- **Test.** `regression/operation/restart_accepts_other_clusters_health.py`.
