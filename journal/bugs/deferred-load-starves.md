# Smaller loads passed a large one for over a minute

- **Found by.** The model that fixed the stalls, while tracing [the rereads of unsorted files](merged-groups-are-reread.md).
- **Symptom.** Queries with under 4 s of CPU time took up to 83 s, while the median was 0.1 s. One load was deferred 80 times in 70 s.
- **Cause.** A load that needs most of the scratch memory waits for one running load, and by its next turn another has begun. It then also loaded all its neighbors again, although another query had meanwhile cached them.
- **Fix.** A resumed scan first looks in memory and on disk, which alone did not end the long waits. After four deferrals a load may exceed the bound twofold. The effect of that on this workload was not measured.
- **Cost.** Scratch memory can take half of the pool instead of a quarter.
- **Test.** `LargeLoadTest.runsALargeLoadAlthoughSmallerOnesNeverPause`. The look-up has no test.
