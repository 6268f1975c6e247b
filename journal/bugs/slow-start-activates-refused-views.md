# An unavailable table let a refused change of views take effect

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** A view that another reads was deleted, which the coordinator refused. After a crash and a start during which S3 did not list the views' table, both views gave 42P01, and `system.configuration` had no error.
- **Cause.** An unchanged view that was already unreadable does not block a change. That also held if it was unreadable only because its table was unavailable.
- **Fix.** An unavailable table excuses only an error of the same kind.
- **Cost.** While a table is unavailable, a view of it can be deleted only together with the views that read it. A view that names the unavailable table before the deleted view has the same first error in both versions, and is still excused.
- **Test.** `regression/operation/slow_start_activates_refused_views.py`, which fails without the fix.
