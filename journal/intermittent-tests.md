# Two intermittent storage tests

Both tests drive workers with a virtual clock and a queue of operations, and were taken to be deterministic. They are not: the hash of a file's path and time chooses its decoder, and the steps of a large load run on several threads.

| Test | Symptom | Cause | Fix |
|---|---|---|---|
| `ClusterFillTest.scansExtractsUntilAllColumnsAreStored` | "source bytes after a read of the disk tier" | The test. Its peer answered within the requester's operation, also where the requester was the decoder. A node answers on other threads. | The check leaves out the bytes of served requests. |
| `ChangingTableTest.returnsEachRowOnceFromUnreliablePeers` | A timeout after 10 minutes, or a scan that fails with `CopyPendingException` | The system. A copy from a peer that answered "busy" was repeated without a bound, and the same reply could reach a query. | A busy peer is a refusal of memory for a background load, and no reply for any other. |

## What found the second

The timeout had no frames of Sluice, because the interrupt ended the loop and the test then passed. The first guess was a lost wake-up. 140 repetitions of seeds 3 and 6 showed nothing.
Alternating one of them with new seeds, under a watchdog that printed stacks, showed both faults within 35 runs. After the fix, 335 such runs had neither. Tests that time out now print a thread dump.
