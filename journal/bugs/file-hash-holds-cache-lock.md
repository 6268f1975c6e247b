# A file was hashed under a lock that other files share

- **Found by.** The check of `BlockingCalls`, in its first run of the Java tests.
- **Symptom.** None was observed on a node. A blocked read would have stopped the opening of other files, whose scans could not be canceled.
- **Cause.** `LocalObjectStore` read a whole file inside `Cache.get`, which holds the monitor of a hash table's bin.
- **Fix.** The cache holds an `ExclusiveRead` for each file. `BlockingCalls` now records a background failure if a thread holds any monitor when it reads a table's file, sends a request to S3, or waits for a peer or another load.
- **Limits of the check.** The JVM reports neither the monitors of virtual threads nor, without a walk of the heap, a `ReentrantLock`. The disk tier is not checked: a dictionary's records are written under its chain's monitor.
- **Cost.** None without assertions. With them, one stack walk for each call, and one safepoint for each distinct stack.
- **Test.** Six cases of `LocalObjectStoreTest` fail the check without the fix. `BlockingCallsTest` covers the check.
