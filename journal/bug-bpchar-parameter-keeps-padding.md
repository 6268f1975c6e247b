# A parameter of type `bpchar` was compared with its trailing spaces

- **Found by.** A model that tested the clients independently.
- **Symptom.** `name = $1` with the `bpchar` value `'a '` found the row `'a '`, where PostgreSQL finds `'a'`.
- **Cause.** Parameters of the types `bpchar`, `name` and `"char"` are read as text, which ignores no part of a value.
- **Fix.** A value that such a type would shorten is 0A000, like the cast of such a text to `bpchar`. Dropping the spaces would change `SELECT $1` and `LIKE`. Giving the parameter the type of that cast would refuse comparisons with any column that has trailing spaces.
- **Remaining.** The parameter is still text, so it differs from an untyped literal that adds trailing spaces.
- **Test.** `WireProtocolTest.refusesStringThatItsDeclaredTypeWouldShorten`.
