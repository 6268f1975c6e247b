# Array functions and nullif changed the padding of character(n)

- Finder: a model that tested the recent fixes independently.
- Symptom: `array_append(ARRAY[name::char(3)], name)` lost the first element's padding, and `nullif('a', name::char(3))` padded its literal.
- Cause: padding belongs to the type, and both functions converted their arguments to a common type.
- Fix: `nullif` reads an untyped first argument of another length as `bpchar`. Array functions that would drop the length are error 0A000. Cost: that includes arrays whose elements need no padding.
- Test: `regression/wrong_answers/char_padding_differs.py`.
