# QUALIFY (name) was read as a table alias

- **Found by.** A model that tested the SQL layer independently. The finder's script is `parenthesized_qualify_is_ignored.py`.
- **Symptom.** `FROM events QUALIFY (is_latest)` returned all rows.
- **Cause.** `QUALIFY` is not reserved, and the text is also an alias with a list of one column.
- **Fix.** At the end of a `SELECT` it is error `42601`, which names both readings.
- **Cost.** Such an alias needs `AS`.
- **Test.** `names.test`.
