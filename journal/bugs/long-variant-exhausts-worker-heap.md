# A long scalar in a VARIANT ended a worker

- **Found by.** A model that looked only for crashes, independently.
- **Symptom.** One binary value or text of 25 MB, or 7 MB of control characters, ended a worker of 256 MB.
- **Cause.** `VariantDecoder` decoded and formatted a scalar before it reserved it, and counted neither escapes nor UTF-16.
- **Fix.** It reserves by the encoded size first, and then by the escaped length, twice if any character is beyond Latin-1. All three fail with 53200.
- **Cost.** Such documents reserve more, and each character is examined once more. The time was not measured.
- **Test.** `regression/crashes/long_variant_exhausts_worker_heap.py`, which fails without the fix.
