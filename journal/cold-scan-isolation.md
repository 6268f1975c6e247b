# Light queries beside a cold scan

## Problem

Cached tenants should stay within 3 times their idle latency while a heavy query streams from S3. One node with 4 GB on 4 cores of a virtual machine holds 50 million rows. The heavy query reads 11 columns of
150 million other rows, 4 GB of files behind 30 ms, in about 19 s. `bench slowdown` gives the share of light requests within the bound. Without any heavy query it was 98.1% to 99.7% on these machines.

| Variant | Within 3 times |
|---|---|
| Before: I/O threads at nice 10, requests on virtual threads at normal priority | 96.3%, 96.3% |
| The virtual threads' carriers at nice 10, set from outside | 98.5% |
| Both kinds at nice 19 | 98.2% |
| Both kinds in `SCHED_IDLE` | 97.3% |
| **Requests of long queries on platform threads at nice 10, and a yield for each batch that is decoded** | 97.2%, 97.6%, 98.0%; on a later build and another machine 99.5%, 98.4%, 95.7% |
| For comparison, a heavy query on cached data | 98.3% |

The S3 client takes about as much CPU time as decoding, so its priority matters. **Wrong guess:** I had planned I/O threads in the idle class, as for operators. They gained nothing, and a starved load would hold
claims that light queries wait for. The carriers cannot simply keep nice 10, because they also fetch arriving files and footers.

The runs with the change are 1.0 points below their own controls on average, against 3.2 before. The yield follows [isolation.md](isolation.md) and was not measured by itself.

Build 5a65a026 gave 97.3%, 99.3% and 98.6%, with controls of 99.2%, 99.4% and 99.9%, so it **misses 99%** in two of three runs. Heavy queries on cached data gave 97.4% on the same node.
