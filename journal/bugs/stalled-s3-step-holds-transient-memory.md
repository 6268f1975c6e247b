# A stalled read of a large footer on S3 delayed those of all tables

- **Found by.** A model that read the code.
- **Cause.** Large steps of `TransientMemory` run one at a time, and kept that permit until their requests timed out. Only local files and REST replies gave it up.
- **Fix.** After 2 s, a step on S3 reserves its allowance in the pool and returns its permit. A later large step that would leave less than half of the pinned memory waits for it instead of failing.
- **Cost.** Slow steps take memory from the cache. Each stalled large footer still delays the next by 2 s, and until its timeout if the pool has no room.
- **Test.** `TransientMemoryTest`.
