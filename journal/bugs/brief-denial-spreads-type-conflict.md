# After a brief denial, a type conflict failed all tenants

- **Found by.** A model that tested the clients and connectors independently. No release had this.
- **Symptom.** Some tenants' files had a conflicting type, and were denied for 3 s while a new column arrived. Other tenants then got 42804 until the table changed again.
- **Cause.** A defect whose footer was denied got unknown statistics, and was kept like any other.
- **Fix.** Such a defect is provisional. Each refresh tries four of those files in turn, and examines them all again once one is readable.
- **Cost.** Up to four requests for each refresh. Among many files that stay denied, one that returns can wait for many refreshes.
- **Test.** `regression/errors/brief_denial_spreads_type_conflict.py`.
