# A bound user's error named a worker

**Found by.** A model that tested security independently. The finder's script is `bound_user_error_names_worker.py`.

**Symptom.** After a worker was killed, 08006 and `system.queries` showed a bound user the worker's id and address.

**Cause.** Only file locations were removed from errors.

**Fix.** A bound user gets a fixed text for 08006, XX000, 53100, and a 58030 that is not about a table's file. Their own texts can name any
node, address or state directory, so no pattern is trusted to find those.
The reason that a REST catalog gives for a refusal is removed too.

**Cost.** The query log has the fixed text too. The node's log still has lost nodes and internal errors.

**Test.** `SessionStateTest`
