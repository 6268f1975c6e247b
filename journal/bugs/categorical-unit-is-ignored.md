# The unit of fastparquet's categories was ignored

- **Found by.** The refusal was a recorded limit. The model that fixed it also found the wrong answer.
- **Symptom.** Categorical durations in microseconds or nanoseconds, and categorical timestamps in milliseconds, failed with 0A000. Categorical durations in seconds that were appended to a plain column of microseconds were read a million times too short.
- **Cause.** An [earlier fix](fastparquet-timedelta-is-not-scaled.md) took it that such a column records no unit, because the pandas metadata has none. Files with the same stored values turned out to differ: each categorical chunk has the entry `label_dtype`.
- **Fix.** Each chunk is judged by its own type, if it names one, and a column is refused if any chunk is. Only release 2025.12.0 was run.
- **Cost.** One more pass over the chunks of a fastparquet footer, which was not timed. The disk tier's format has already changed since the last release.
- **Test.** `regression/wrong_answers/categorical_timedelta_is_time.py`.
