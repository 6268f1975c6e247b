# An unavailable table let a refused change of views take effect

- **Found by.** A model that tested the operator's tools independently.
- **Symptom.** A view that another reads was deleted, which the coordinator refused. After a crash and a start during which S3 did not list the views' table, both views gave 42P01, and `system.configuration` had no error.
- **Cause.** An unchanged view that was already unreadable does not block a change. That also held if it was unreadable only because its table was unavailable.
- **Fix.** When a refused change is validated again, an unavailable table excuses no view, unless the change only adds views and the view has no other kind of error. A new view can also shadow the table (`added_view_breaks_view_after_outage.py`). Without the exception for additions, a view that had arrived before its table stayed refused (`early_view_stays_refused.py`), as another model showed.
- **Failed attempt.** Comparing the kinds of both errors missed a view that names the unavailable table first, and refused the repair of a view of a damaged table. A model that tested that version showed both.
- **Cost.** While the table of any view is unavailable, a refused change of existing views stays refused until its files change, even if its own reason has ended, and may show that table's error. The first validation of a change still excuses such a view, so a deletion during an outage can break it.
- **Open.** If the view joins the shadowed table with an unavailable one, that error hides the new one, and the refused addition takes effect after a crash. A model that tested the last version showed that with `added_view_breaks_join_view_after_outage.py`, an expected failure.
- **Test.** `regression/operation/slow_start_activates_refused_views.py`, which fails without the fix, and `broken_view_blocks_repair_of_another.py`, which fails with the first attempt.
