# Timestamps of fastparquet were read as 1970

- **Found by.** A model that tested [the refusal of other units](appended-durations-are-multiplied.md) independently.
- **Cause.** With `times="int96"`, fastparquet takes the integers of any unit for nanoseconds. And after it has appended `datetime64[s]` to a file of pyarrow, the pandas metadata still names pyarrow.
- **Fix.** Both fail with 0A000. An append is recognized by its chunks, as for statistics. The first fix still relied on the unit in the pandas metadata, which another writer's file may lack.
- **Cost.** An append by a release that scales seconds correctly is refused too, because it leaves no version.
- **Test.** `regression/wrong_answers/fastparquet_timestamps_are_read_as_1970.py` and `appended_timestamps_lack_pandas_metadata.py` beside it.
