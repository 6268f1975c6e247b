# A cached state served the literal of another timestamp column

- **Found by.** A model that tested release 0.4.0 independently. The finder's script is `reused_state_ignores_other_timestamp_bound.py`.
- **Symptom.** `count(*) FILTER (WHERE shipped_at > ...)` above an outer join returned the count of the literal with which it had run before: 150,873 instead of 51,695.
- **Cause.** `TimeConditions` did not map the time column through the outputs of a filter. Another column took its index, so a comparison of that column left the state's key.
- **Fix.** `InputColumn.findSource` is now the only code that follows a column through a plan node, for reuse, runtime filters, top-N filters, unique groups and sort orders. `TimeConditions` follows only the path to the scan of the facts, and keeps all parameters if an operator on it is unknown. The name of a stored state has a format version besides the identity of the build.
- **Cost.** None measured. States are computed again after the upgrade, as after any.
- **Also checked.** The keys of stored, precomputed and subtracted states, and those of join tables, had no other gap. A stored state whose dictionary a crash has lost is refused.
- **Test.** `ChangedLiteralsTest` changes each literal of 120 generated statements in turn, and compares with reuse off. `StoredStateDictionaryTest` fails without the check of the dictionary's checkpoint.
