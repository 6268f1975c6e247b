# A tenant's weight does not hold against shorter queries

- **Found by.** A model that tested hangs independently.
- **Symptom.** Two long queries of weight 3 get about the floor of the lowest level beside 30 clients of weight 1.
- **Cause.** The scheduler chooses a level before a tenant.
- **Fix.** Open, and not attempted. Weights across levels would let one tenant's heavy queries delay another's light ones, so the fix has to demote only a tenant that exceeds its share.
- **Cost.** None yet.
- **Test.** `regression/hangs/tenant_weight_is_ignored_across_levels.py` is expected to fail.
