# ORDER BY preferred an item in another case

- **Found by.** A model that tested the SQL layer independently.
- **Symptom.** After the first fix of names, `SELECT "Day" FROM sales, LATERAL (SELECT ... AS "Day") labels ORDER BY day` sorted by the label, unlike PostgreSQL and release 0.4.0.
- **Cause.** An item without an alias of its own was taken to have a stored name, although a subquery had chosen its capitals.
- **Fix.** The binder records the stored names that a statement reads. An item with any other capitals yields to an exact input column in `ORDER BY` and `DISTINCT ON`.
- **Cost.** Binding only; not measured.
- **Test.** `names.test`.
