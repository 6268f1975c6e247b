# A restored Iceberg file stayed unreadable

- **Found by.** A model that tested the system independently.
- **Symptom.** XX001 named an intact file until the coordinator restarted.
- **Cause.** The version of an Iceberg file never changes, and only transient failures were repeated.
- **Fix.** Each refresh reads damaged footers and delete files again.
- **Cost.** Those reads, and a new snapshot for each refresh while the damage lasts.
- **Test.** `IcebergTableTest.readsDataFileAgainAfterItIsRestored`.
