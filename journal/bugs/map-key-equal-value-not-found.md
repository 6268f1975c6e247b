# A map subscript missed an equal key

**Found by** a model that tested the clients and connectors independently.

**Symptom.** `counts[interval '1 day']` was NULL for the key '24:00:00', and `counts[0]` for -0.

**Cause.** A map is a JSON object, and the key was looked up by its text.

**Fix.** For intervals and floating-point numbers, the stored keys are parsed and compared by value. Such a subscript reads the whole map and gets no derived
column; the cost was not measured.

**Test.** `logic/nested_types.test`.
