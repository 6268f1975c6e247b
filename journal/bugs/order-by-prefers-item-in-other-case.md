# ORDER BY preferred an item in another case

- **Found by.** A model that tested the SQL layer independently.
- **Symptom.** After the first fix of names, `SELECT "Day" FROM sales, LATERAL (SELECT ... AS "Day") labels ORDER BY day` sorted by the label, unlike PostgreSQL and release 0.4.0.
- **Cause.** Capitals that a statement had chosen were treated like those of a Parquet column. The same changed the meaning of valid statements in subqueries, `GROUP BY` and `NATURAL JOIN`.
- **Fix.** The binder records the stored names that a statement reads. Any other name with capitals yields to an exact input column in `ORDER BY` and `DISTINCT ON`. In the other three places both readings are plausible, so they are error `42702`.
- **Cost.** Those statements must qualify the name, rename the alias, or write `USING`.
- **Test.** `names.test`.
