# An exported array of padded text ended two workers

**Found by.** A model that tested result formats independently. The finder's script is `exported_array_text_exhausts_heap.py`.

**Symptom.** `array_agg(name::char(4096))` over 200,000 rows as Arrow or Parquet ended the worker of each attempt with OutOfMemoryError.

**Cause.** Only an array's stored bytes were reserved and limited. Its unpacked elements, their text and the writer's copies were not.

**Fix.** A row's size includes the padding of each element. The elements, the text, and the writer's buffers are each reserved before they
are allocated, and the converted row has the limit of any result row (54000).

**Cost.** A first version reserved fixed multiples of a row, and refused rows of 13 MB on a worker of 256 MB that had fitted before.

**Test.** `ColumnarEncoderTest.reservesUnpackedArrayElements`
