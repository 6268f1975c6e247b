# A parameter of type `bpchar` was compared with its trailing spaces

- **Found by.** A model that tested the clients independently.
- **Symptom.** `name = $1` with the `bpchar` value `'a '` found the row `'a '`, where PostgreSQL finds `'a'`.
- **Cause.** Parameters of the types `bpchar`, `name` and `"char"` are read as text, which ignores no part of a value.
- **Fix.** A value that such a type would shorten is 0A000, like the cast of such a text to `bpchar`. Dropping the spaces would change `SELECT $1` and `LIKE`.
- **Later.** The binder still saw the parameter as text, which is [a second bug](declared-type-is-ignored.md).
- **Test.** `WireProtocolTest.refusesStringThatItsDeclaredTypeWouldShorten`.
