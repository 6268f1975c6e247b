# A field of a struct became text

**Found by** a model that tested the system independently.

**Symptom.** `max((parcel).weight)` of 9, 10 and 100 was '9' after the struct had passed through `VALUES`, a recursion, `ARRAY` or `array_remove`.

**Cause.** The binder kept the type only through a list of known constructs, and treated every other value as a JSON document.

**Fix.** The default is reversed: every call other than a JSON function passes on the types of its arguments, and a field of a column without declared sources
is error 0A000. A recursive query is bound again until its types are stable. It costs nothing at run time.

**Test.** `logic/nested_types.test`.
