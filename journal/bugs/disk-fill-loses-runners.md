# The disk fill stopped for good after unexpected exceptions

- **Found by.** A model that read the code. No trigger on a node is known.
- **Cause.** A runner that threw was still counted, and its buckets stayed running. No further runner started once all had thrown.
- **Fix.** Such a runner gives up its batch, and another replaces it after a second. The exception is a background failure.
- **Cost.** None.
- **Test.** `ClusterFillTest.continuesTheFillAfterUnexpectedFailures`.
