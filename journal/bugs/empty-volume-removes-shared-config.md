# A new volume removed all views and limits

**Found by.** A model that tested the configuration independently. The finder's script is `empty_volume_removes_shared_config.py`.

**Symptom.** An empty ext4 volume at `--shared-config` removed the views and tenant limits, without an error.

**Cause.** `lost+found` counted as content. Also, the absence of a part and the presence of other entries were observed at different times.

**Fix.** The checks of `--data` and `--shared-config` share one list of system entries. One listing decides both questions in a directory,
and on S3 an empty part is listed again after the location.

**Cost.** One more S3 listing for an empty part.

**Test.** `SharedConfigTest.refusesNewVolume`
