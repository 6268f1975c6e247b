# ORDER BY a table's name was refused

- **Found by.** A model, as a lead after the fixes of names.
- **Symptom.** `SELECT id AS "T" FROM items t ORDER BY t` gave `0A000`. PostgreSQL 18 sorts by the row of `t`.
- **Cause.** Since [a quoted alias yields to a table](quoted-alias-hides-exact-name.md), the name is a whole row, which was no sort key.
- **Fix.** In `ORDER BY` and `DISTINCT ON`, a whole row becomes a key that tells whether an outer join has the row, followed by its columns. `GROUP BY` of a whole row is still `0A000`.
- **Cost.** A sort key for each column of the row; not measured.
- **Test.** `names.test`.
