# Many idle cursors over sorted text can end a node (open)

- **Found by.** The model that fixed [the retention of evicted dictionaries by scans](bug-evicted-dictionaries-exhaust-heap.md), in a search for other holders.
- **Symptom.** `OutOfMemoryError` on a node of 128 MB, while up to 60 tenants each keep a cursor over a sort of a text column with a dictionary of 50,000 values.
- **Cause.** From the code, without a heap dump: `CodedColumn` keeps the dictionary of its codes after the scan has released its pin, and reserves only the codes. `CodeKeyColumn`, `NarrowCodeColumn`, `GroupValues`, `PartitionBuffers` and `ColumnBuffer` also keep one dictionary for each column without a reservation.
- **Fix.** None was tried. An attempt could pin a `SharedDictionary` for as long as an operator references it. A reservation in each operator would count one dictionary once for each instance and query.
- **Test.** `regression/crashes/sorted_cursors_retain_dictionaries.py`, which is expected to fail.
