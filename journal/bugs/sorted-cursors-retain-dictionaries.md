# Many idle cursors over sorted text ended a node

- **Found by.** The model that fixed [the retention of evicted dictionaries by scans](evicted-dictionaries-exhaust-heap.md), in a search for other holders.
- **Symptom.** `OutOfMemoryError` on a node of 128 MB, while tenants each kept a cursor over a text column with a dictionary of 50,000 values: after 38 sorts, 35 aggregations or 34 windows.
- **Cause.** `CodedColumn`, `CodeKeyColumn`, `NarrowCodeColumn`, `GroupValues`, `PartitionBuffers` and scratch vectors keep a dictionary after the scan has released its pin, and reserve only the codes.
- **Fix.** `InputDictionaries` reserves the first and the latest dictionary of each column as a batch enters an operator, or as a reused state enters its aggregation. The reservations last until the attempt ends, count once for all attempts, and share a sixteenth of the pool. A column whose dictionary does not fit is decoded, so a refusal is no error and no wait.
- **Rejected without a trial.** A pin of the `SharedDictionary` would keep a dictionary with deleted values current, and miss dictionaries of Parquet pages, joins and expressions. A reservation by each holder would count one dictionary for each instance and query.
- **Cost.** A dictionary that is also cached counts twice. Beyond the sixteenth, operators hash and store values instead of codes. Speed was not measured. [Idle scans fill the pool](idle-scans-pin-dictionaries.md) after 20 or 21 cursors instead of 24 or 25; with a limit of an eighth, after 19.
- **Not reserved.** Dictionaries of up to 8 kB; one that an operator adopts between the first and the latest, as after a spill; those of a join inside the computation of one partial result; and a refused one whose decoded batch would exceed 2 MB.
- **Test.** `InputDictionariesTest` and `regression/crashes/sorted_cursors_retain_dictionaries.py`.
