# Long coded group keys failed with 53200 instead of spilling

Found by a model that reviewed other fixes. A grouping of 150,000 rows by a dictionary-coded key of 1.9 kB failed under `--max-query-memory 128MB`.

**Cause.** A table stores codes until it grows or meets another dictionary, and then converts them to values. No spill could interrupt that, and its bound assumed 8 bytes for each key.

**Fix.** The conversion adds no rows, so a table now spills or is emitted in the middle of it, and the waiting batch starts the next table. A spill decodes at most 2 MB of keys at once. The work of an interrupted conversion is lost; that cost was not measured.

**Test.** `RandomAggregationTest.spillsWhileItDecodesLongKeys`.
