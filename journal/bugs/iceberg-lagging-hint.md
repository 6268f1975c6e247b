# A commit stayed invisible while the version hint lagged

Found by a model that tested the system independently. A writer renamed its file to `v2.metadata.json` and died before it updated `version-hint.text`.

**Cause.** The hint was taken as the current version. For files that are committed by their rename, it is only a lower bound.

**Fix.** The highest `vN` of the hinted table UUID is current, also if the hint is empty or names an expired file. For other names the hint is the commit, and
queries get a warning about later files.

**Test.** `IcebergTableTest.readsRenamedMetadataFileThatIsLaterThanHint`.
