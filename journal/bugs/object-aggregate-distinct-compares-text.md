# DISTINCT in json_object_agg compared texts

- **Found by.** The error by a model that tested the system independently, and the repeated member by the model that fixed it.
- **Symptom.** A `numeric` key without a fixed scale was 0A000. Values such as 1.0 and 1.00 under one key were not removed as duplicates.
- **Cause.** The aggregate got the key as text, and dropped equal values of other bits only if it had one argument.
- **Fix.** It gets a `numeric` key in that type, and compares all arguments.
- **Cost.** Without `ORDER BY`, such keys are in the order of their values instead of their texts.
- **Test.** `logic/functions_json.test`.
