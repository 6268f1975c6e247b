# A json path missed a repeated key

**Found by** a model that tested the system independently.

**Symptom.** `'{"a": {"b": 1}, "a": {"c": 2}}'::json #>> '{a,b}'` was NULL instead of 1.

**Cause.** Each step selected the last member with its key, which is right only for `jsonb`.

**Fix.** A path into `json` or text follows every member with the key, and returns the last complete match. Such a path of several keys no longer uses templates
or a derived column; chained `->` and `jsonb` still do. The cost was not measured.

**Test.** `logic/nested_types.test`.
