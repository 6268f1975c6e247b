# Links that connected but lost their data took 44 s

- **Found by.** A model that tested the system independently, as a lead at 29.8 s. The model that fixed the stalls reproduced it.
- **Symptom.** When a firewall dropped the packets above 80 bytes between five workers, a query of 0.2 s took 30 to 44 s and up to six attempts.
- **Cause.** The bound on the waits for links was checked only between attempts, and assumed 8 s for the next, while a handshake may take 20 s. Also, any CPU time after a wait, such as that of handling the failure, made the wait count as work. Both are from reading the code.
- **Fix.** `StallTracker` adds up an attempt's waits until it has worked for 5 s without one. After a failed link, a timer ends an attempt whose waits exceed the rest of the bound. The query then took 15 to 27 s.
- **It came back.** Once cold scans waited up to 5 s for peers, the script took up to 29.5 s on idle cores and 30.2 s on busy ones. The last attempt probably spends that time on the same links. So a query that can move to one worker now does so within 20 s instead of 25, which costs a heavy one a try on all its workers.
- **Cost.** After a failed link, an attempt that waits for another node for another reason, for 12 to 17 s, also moves to one worker or fails with 08006.
- **Test.** `regression/hangs/links_drop_data.py`, which took 30 and 32 s without the fix.
