# Exceptions of timers and background threads went unseen

- **Found by.** A model that read the code.
- **Symptom.** None was observed. A coordinator that once never started left no trace of its cause.
- **Cause.** An exception of a scheduled action stayed in a future that nobody read. One that ended a thread went to standard error without the log's format, and nothing counted either.
- **Fix.** `BackgroundFailures` logs and counts these, and those that the scheduler, the I/O threads and the link listeners drop, as `sluice_background_failures_total`. The regression harness prints thread dumps when a `cluster` command has run for 4 minutes.
- **Cost.** One more object for each action or timer of an event loop.
- **Test.** `BackgroundFailuresTest` and `BackgroundFailureCheckTest`. `BackgroundFailureCheck` fails any Java test during which the count rises, and the harness any script whose cluster has logged one (`regression/operation/harness_reports_background_failures.py`).
