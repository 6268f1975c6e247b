# A thousand DISTINCT calls exhausted the heap

Found by a model that tested the system independently. `count(DISTINCT user_id + n)` for 1,000 values of `n` ended a node of 512 MB.

**Cause.** Buffers of each call were reserved late or never. The exchange gives each part of a list a row with a NULL for every other call, and reserved those rows only after all calls.

**Fix.** Each call reserves its objects, lists and word buffers. The exchange reserves such rows before it adds them, and sends full buffers after each call. The effect on speed was not measured.

**Test.** `HeapAccountingTest`.
