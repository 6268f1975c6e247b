# Django's JSONField failed on JSON columns

**Found by** a model that tested the clients and connectors independently.

**Symptom.** Its lookups failed with 42883, as in `json = jsonb`, and loading an instance raised a `TypeError`.

**Cause.** Django expects `jsonb`, and no column of a table has that type.

**Fix.** `json` converts to `jsonb` in a comparison with it, and for `@>`, `<@`, `?`, `?|` and `?&`.

**Open.** Loading still fails: the driver decodes `json`, and Django decodes it again. PostgreSQL 18 gives the same `TypeError` for a `json` value. Only
reporting the column as `jsonb` would change that, and Django sends nothing by which the server could tell it from other clients. That would break programs that follow the
released manuals, which give the type as `json`: a codec that is registered for `json` would no longer apply, and Django's raw cursors would return strings where they return
dictionaries. A view that casts the column works.

**Test.** `logic/nested_types.test` for the lookups. `regression/errors/django_json_field_fails.py` is expected to fail on loading.
