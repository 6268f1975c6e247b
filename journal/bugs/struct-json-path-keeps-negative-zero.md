# A jsonb path kept a negative zero

**Found by** a model that tested the system independently.

**Symptom.** `(payload::jsonb ->> 'g')::float8` was -0 with rewrites and 0 without.

**Cause.** `PathPushdown` read the struct's floating-point field directly, and so skipped the conversion to `jsonb`.

**Fix.** A floating-point field that is selected from `jsonb` is read as JSON text. The cost was not measured.

**Test.** `logic/nested_types.test`.
