# A malformed S3 listing ended the polling of users

**Found by.** A model that tested the configuration independently. The finder's script is `s3_reply_ends_config_polling.py`.

**Symptom.** After one listing with an invalid percent escape, a node never reloaded its users and reported no error.

**Cause.** The SDK threw an unchecked exception that `S3Source` did not catch, outside the reloader's `try`. That canceled the periodic
task.

**Fix.** A poll of a file, a prefix or a key URL catches every exception and error, reports it, and runs again.

**Cost.** None known; not measured.

**Test.** `FileReloaderTest.keepsPollingAfterAnyFailure`
