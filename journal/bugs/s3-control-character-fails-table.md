# An S3 key with a control character failed its table

- **Found by.** A model that tested the system independently. The finder's script is `s3_control_character_fails_table.py`.
- **Cause.** XML 1.0 cannot hold U+0001, so the server replaced it in the listing, and the listed key did not exist.
- **Fix.** Every listing requests `encoding-type=url`. The SDK decodes the keys of a reply that confirms it.
- **Cost.** None.
- **Test.** `S3ObjectStoreTest.readsKeysThatXmlOrUrlsMustEncode`.
