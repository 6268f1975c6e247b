# A worker of 128 MB exceeded its resident bound

- **Found by.** A check of clients' records on changing Iceberg tables, with TLS, S3 and faults.
- **Symptom.** One worker peaked at 347 MB against 340.8 MB. Runs of 0.4.0 had 328 to 339 MB.
- **Cause.** No leak was found: the JVM's own memory left no slack. After three minutes without faults, Native Memory Tracking showed these beside the heap's 128 MB.

  | Part | Size |
  |---|---|
  | 13,500 classes with their symbols, and the JDK's archive | 88 MB |
  | Compiled code | 30 MB, growing |
  | The compiler's arenas | Up to 16 MB in this run |
  | Buffers outside the heap | 13 MB. Netty's arenas grow with the cores, and the JDK keeps each thread's largest I/O buffer |
  | Stacks of 72 threads | 8 MB |
  | Mapped libraries, which it does not track | 29 MB |

- **Fix.** A node of up to 256 MB has one Netty arena, keeps no I/O buffer above 64 kB, limits one compilation to 16 MB, and does not verify its own jars, which loaded 600 classes that never run. Four workers of one run without faults, each with other options and with 4 MB for the tracking, peaked at:

  | Options | Peak |
  |---|---|
  | Before | 308 MB |
  | **The buffers' limits, no verification, no relocation of the archive** | 295 MB |
  | Also less inlining, a lower limit on compilations, and no archive | 292 MB |
  | Only the first compiler, which does not vectorize | 280 MB |

  With faults and these options, two runs on four cores peaked at 311 and 330 MB. In a third, the peaks coincided with up to 163 threads instead of 72: the pool for long queries' S3 requests started a new thread for each request up to 128, even beside idle ones. It now reuses them, has one for each 4 MB of heap, and gives further requests virtual threads.

  Two later runs peaked at 327 MB, and at 317 MB with the tracking. One run without any of these changes peaked at 325 MB, so the runs with faults show no gain beyond their spread. The 347 MB did not recur. All these runs had four saturated cores of a busy machine, and failed the check's limit of 30 s without progress, with and without the changes. A run on eight idle cores is missing.
- **Cost.** Such a node allocates a buffer for each larger read of a file, and a very large method keeps unoptimized code. Requests beyond the platform threads run at the normal priority instead of waiting. The time was not measured.
- **Test.** `RequestThreadsTest` counts the threads. `regression/operation/aot_cache_exceeds_resident_bound.py` measures the bound with TLS and S3. Its load did not exceed it without the class cache, so only the longer check shows the options' effect.
