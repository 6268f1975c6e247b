# `array_remove` of a `character(n)` array refused other strings

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** `array_remove(ARRAY['USD'::char(3)], name)` failed with 0A000 unless `name` is cast to `char(3)`.
- **Cause.** The [guard against lost padding](char-padding-differs.md) in `PaddedText.convertUntypedArguments` rejects the array, although the value is only compared.
- **Fix.** `ArgumentAdapter` gives the value the type of the elements, so the array needs no conversion.
- **Test.** `regression/errors/char_array_remove_is_refused.py`.
