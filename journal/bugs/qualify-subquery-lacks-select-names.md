# A subquery in QUALIFY did not see the select list

- **Found by.** A model that tested the SQL layer independently. The finder's script is `qualify_subquery_lacks_select_names.py`.
- **Symptom.** A select item's name gave `42703` there, or read an enclosing query's column: 6 rows instead of 4.
- **Cause.** A subquery saw only the input columns of the query around it.
- **Fix.** `OuterScope` also searches the items while `QUALIFY` is bound, and passes one to the subquery as a column.
- **Cost.** Binding only; not measured.
- **Test.** `names.test`.
