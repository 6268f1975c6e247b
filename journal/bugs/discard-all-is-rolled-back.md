# A later error undid `DISCARD ALL`

- **Found by.** A model that tested the clients independently, as a lead.
- **Symptom.** After an error in the same pipeline or simple query, the connection had its previous `sluice.tenant` and other settings again, although `DISCARD ALL` had been confirmed.
- **Cause.** It was part of the implicit transaction. PostgreSQL commits it at once.
- **Fix.** So does Sluice.
- **Test.** `WireProtocolTest.keepsDiscardAllDespiteLaterErrorInItsPipeline`.
