# A worker kept the units that it had given up

- **Found by.** A model that tested release 0.4.0 independently.
- **Symptom.** After seven placement maps, the logs had 4.3 times the Parquet bytes, where 2.1 is documented. The fill displaces nothing, so a full tier would never store new units.
- **Cause.** Only the deletion of a file freed records.
- **Fix.** 10 to 20 minutes after a worker has given up a bucket or a shard, `ReleasedUnits` removes its segments, rewrites the files that lose an eighth, and repeats the fill. A worker without any unit removes nothing.
- **Cost.** One read of all record headers after each change of units. A scan of all tenants reads the removed rows from their files again.
- **Not covered.** The undivided records of a bucket stay while the worker owns one of its shards.
- **Test.** `ClusterFillTest.deletesTheUnitsThatItHasGivenUp`.
