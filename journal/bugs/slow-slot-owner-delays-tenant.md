# A worker behind a slow link delayed the tenants whose slots it counted

- **Found by.** A model that read the code.
- **Symptom.** With `--tenant-concurrency`, each query of those tenants took a round trip to that worker, although it was ejected.
- **Fix.** A coordinator that finds a slow worker's round trip over 100 ms tells it so. The worker passes that to all coordinators at once, and they move its slots.
- **Rejected.** Letting each coordinator act on its own verdict. They can disagree for a long time, and each would allow the whole limit.
- **Cost.** Those tenants' new queries wait 1.5 s when the slots move away, and again when they return. Probes and statuses have a further byte.
- **Test.** `DelayedSlotOwnerTest`.
