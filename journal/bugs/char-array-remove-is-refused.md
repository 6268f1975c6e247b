# `array_remove` of a `character(n)` array refuses other strings (open)

- **Found by.** A model that tested the recent fixes independently.
- **Symptom.** `array_remove(ARRAY['USD'::char(3)], name)` fails with 0A000 unless `name` is cast to `char(3)`.
- **Cause.** The [guard against lost padding](char-padding-differs.md) in `PaddedText.convertUntypedArguments` rejects the array, although the value is only compared.
- **Fix.** None was tried. The guard stays, because it replaced wrong answers.
- **Test.** `regression/errors/char_array_remove_is_refused.py`, which is expected to fail.
