# A sort by jsonb ignored its cancellation

- **Found by.** A model that tested the system independently. The finder's script is `jsonb_sort_ignores_cancellation.py`.
- **Symptom.** With 4,000 nested documents of 40 kB, the instance ran and held its memory for over 5 s after error 57014. So did `max` of one long array among short ones.
- **Cause.** Steps were bounded by rows, and a comparison scanned both documents once for each level above their first difference.
- **Fix.** A comparison reads each byte once. `RowSorter`, `ElementSorter` and sliding frames count bytes toward a step. Since one long value can take part in every comparison of a merge, a window or an extremum, each comparison of a long array or document also tests `StepCancellation`.
- **Cost.** One scoped value for each run of an instance. The time was not measured. The first version read both documents to their end, which made `array_position` of a long document quadratic; `FunctionBoundsTest` caught that. Outside the two sorters, such a step still keeps its thread until it ends or is cancelled.
- **Test.** `ValueOrderTest` and `regression/hangs/long_comparisons_ignore_cancellation.py`.
