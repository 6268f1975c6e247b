# An average failed although it fits

- **Found by.** The model that [fixed the statistical aggregates](variance-overflows-in-squares.md) left it open.
- **Symptom.** `avg` of two rows of 1e308 gave 22003, although only a final value may overflow. PostgreSQL 18 fails too.
- **Cause.** The exact sum was rounded to a double before the division: in groupings, in sliding windows, and where the optimizer splits an aggregate into a sum and a count.
- **Fix.** A sum that overflows is divided with an exponent of its own. The lower half of a split aggregate returns its row count with its exact sum, and `merged_avg` divides them.
- **Cost.** 8 bytes for each lower group of a split sum, and one call less for a split average. Other averages have the same bits as before.
- **Test.** `exact_aggregates.test`.
