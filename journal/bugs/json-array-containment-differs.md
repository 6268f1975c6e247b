# `@>` and `&&` disagreed on arrays of `json`

- **Found by.** A model that tested the fixes of the planner independently.
- **Symptom.** `ARRAY['1.0'::json] @> ARRAY['1'::json]` was true, and `&&` and `= ANY` of the same values were false. No release had this.
- **Cause.** The conversion to `jsonb` that lets `@>` accept documents also applied to the array operator of that name.
- **Fix.** All array operators compare elements as `=` does: by text, unless one side is `jsonb`.
- **Test.** `logic/nested_types.test`.
