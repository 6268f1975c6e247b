# Many calls of array_fill ended the worker

- **Found by.** A model that tested the system independently.
- **Symptom.** 100 calls of `array_fill` with a million elements each gave an `OutOfMemoryError` on a worker of 256 MB.
- **Cause.** `Row` reserved the elements of a result by the size of the arguments, which are a few bytes here.
- **Fix.** `array_fill` reserves by its element count. The string elements of every array result are reserved before they grow.
- **Cost.** `array_fill` reserves 17 bytes for each element. The time was not measured.
- **Test.** `regression/crashes/array_fill_elements_exhaust_worker_heap.py`.
