# A stalled footer read blocked those of other tables

- **Found by.** A model that reviewed the storage fixes, while reading the code.
- **Symptom.** A step that never returned kept its share of `TransientMemory`, so no other large footer or manifest could be read. A stalled load likewise kept its scratch memory in `LoadClaims`, and healthy scans that waited for it failed with 58030.
- **Cause.** The share was returned only at the step's end.
- **Fix.** It is returned once the step has lasted through 5 s of a stall.
- **Cost.** The memory of a stalled step no longer counts against that allowance.
- **Test.** `StallMonitorTest.releasesTransientMemoryOfStalledStep`, `LargeLoadTest.runsALoadBesideAStalledOneThatHasAllScratchMemory`.
