# A second push-down moved a conjunct past its guard

- **Found by.** A model that compared generated statements with the release, which answered them. The model that fixed it generated such statements again.
- **Symptom.** 22012 or 22P02 for a row that an earlier `EXISTS` or `IN` rejects, if a test was also copied across a join key.
- **Cause.** Copying a test pushed all filters of that input again. The guard had by then become a join, whose condition guards nothing above it.
- **Fix.** The second push-down leaves partial conjuncts where they are. Of 16,000 generated statements with guards, none then failed that the release answers, and none had a wrong result. The original statements were not kept, so they were not rerun.
- **Test.** The statement "copied test" in `regression/errors/two_table_conjunct_overtakes_guard.py`.
