# A qualified name in a parameter fails beside another schema's outage

- **Found by.** A model that tested recent fixes independently.
- **Symptom.** With `search_path = sales, public` and an outage of `sales`, `to_regclass($1)` of `public.events` gives 72000. It answered before [lists of tables expired](stale-table-list-falls-through-search-path.md).
- **Cause.** The statement is refused when it is bound, before the parameter has a value that would show its schema.
- **Status.** Open. Without the refusal an unqualified name is [silently not found](expired-table-list-hides-relations.md). Raising the error for each value was not tried.
- **Test.** `regression/errors/qualified_parameter_fails_beside_outage.py`, an expected failure.
