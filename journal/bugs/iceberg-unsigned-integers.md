# Unsigned columns of an Iceberg table failed, or changed their sign

- **Found by.** A model that tested the connectors independently; the overflow by the model that fixed the Parquet reader, while reading the code.
- **Symptom.** PyIceberg maps uint64 to `long` and uint32 to `int`, and keeps the unsigned annotation in its files. The first gave 42804 for any value. The second passed 2,147,483,648 as an `integer`, which the binary format sent as -2,147,483,648.
- **Cause.** `TypeWidening` had no conversion from `numeric(20,0)` to `bigint`, and took all integer types for one representation, also when it narrowed them.
- **Fix.** Each narrowing of an integer is checked, and a value beyond the column's type gives 22003 with the file's name.
- **Cost.** Such columns are converted value by value; not measured.
- **Test.** `regression/errors/iceberg_unsigned_integers.py`.
