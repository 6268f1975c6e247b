# U+0000 in a nested string failed queries, also other tenants'

- **Found by.** A model that tested the connectors independently.
- **Symptom.** One such string in a struct inside a map or a list gave 22P05. So did such a struct as a key of `ORDER BY` or an operand of `<`, which was cast to `jsonb`.
- **Cause.** Nested values are held as JSON, and their strings were decoded by the rule of `jsonb`, which has no U+0000. A derived column decoded them for all tenants.
- **Fix.** The parts and keys of structs and maps have a decoder without that rule. So do sort keys and the operands of `<`, `<=`, `>` and `>=`, in lists of any depth. Casts to `jsonb`, equality with `jsonb` and the other JSON operators keep PostgreSQL's error. No cost is expected, and none was measured.
- **Test.** `regression/errors/nul_in_nested_string_fails.py`.
