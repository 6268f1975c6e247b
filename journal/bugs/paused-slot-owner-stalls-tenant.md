# A worker that kept pausing stalled the tenants whose slots it counted

- **Found by.** A model that tested hangs independently.
- **Symptom.** 30 light queries took over 40 s beside three idle workers.
- **Cause.** No single pause reached the 8 s of an eviction, and only an eviction moved the slots.
- **Fix.** Pauses less than 2 s apart add up. At 8 s the worker is *intermittent*: it counts no slots and gets no attempts while others can, until it has been steady for 2 s. Evicting it was rejected, because it would join again after each pause.
- **Cost.** Coordinators reach that verdict separately, and until all have, each allows the tenant's whole limit.
- **Test.** `regression/hangs/paused_slot_owner_stalls_tenant.py`; `MembershipTest.addsUpPausesThatFollowEachOther`.
