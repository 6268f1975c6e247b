# A filter lost rows of fastparquet's categorical columns

- **Found by.** A model that tested the connectors independently, as a lead.
- **Symptom.** With the categories 3, 9, 1 and 5 and `stats=True`, `status = 9` found no row, also in the tenant column.
- **Cause.** Fastparquet 2025.12 stores the first and the last category as the bounds, here 3 and 5. Only bounds in descending order were ignored.
- **Fix.** The bounds of that writer's dictionary-encoded chunks are ignored, since it uses a dictionary only for categories. Such columns are no longer pruned; this was not timed.
- **Test.** `regression/wrong_answers/categorical_bounds_lose_rows.py`.
