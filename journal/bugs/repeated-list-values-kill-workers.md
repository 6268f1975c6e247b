# A file of 200 kB with a repeated long list element ended two workers

- **Found by.** A model that tested the system independently.
- **Symptom.** `OutOfMemoryError` on the worker and on that of the retry. With shorter strings the query failed with 53200.
- **Cause.** A stream sized its chunks by the encoded bytes in the footer, and `ColumnStager` grew its buffer before it reserved it.
- **Fix.** The buffer reserves first. A chunk whose strings pass 8 MB is abandoned, and read again with an eighth of the rows. Sizing a chunk by its predecessor was rejected, because it fails where long values follow short ones.
- **Cost.** Such a row group is decoded up to five more times as far as that chunk. Not measured.
- **Test.** `ParquetDecodingTest.streamsRepeatedLongValuesThatExceedThePool`.
