# A deleted file failed queries whose snapshots lacked it

- **Found by.** A model that tested release 0.4.0 independently. The finder's script is `deleted_file_fails_later_snapshots.py`.
- **Symptom.** During a cold fill, one deleted file failed all attempts of other tenants' queries with 58P01.
- **Cause.** The choice between peers and own files opened all files of the cached group, outside the code that handles a vanished one.
- **Fix.** That choice does no I/O: it uses the footers only if they are open. A scan opens them where a failure divides or rewrites the group.
- **Cost.** A load ahead of a group whose footers are closed takes its rows from peers.
- **Test.** `ClusterFillTest.choosesTheSourceOfALoadWithoutOpeningFiles`.
