# Unreadable users or keys keep a removed one valid

**Found by.** The manual states it.

**Symptom.** While `users.json` is invalid or unreadable, or the key URL fails, a user or key that was removed there keeps its access.

**Cause.** A node cannot tell a failure that hides a removal from one that hides nothing, and the manual promises the previous version in
both cases.

**Fix.** Credentials are accepted only while a successful poll is overdue by less than `--max-credential-staleness`. `CredentialExpiry` tests that at each use, against
the start of the last successful poll, so a poll that hangs counts like one that fails. The refusal is the retryable 57P03. It closes no session, and the next successful poll ends it.

| Alternative | Why not |
|---|---|
| Drop all users and keys after a failed read | It was built. One 503 of the key URL refused every valid token, and a `users.json` that was briefly absent from S3 closed every session, including the one that read the reason. |
| Drop the users whose verifier an invalid file lacks | A file that is being copied lacks most of them. It would not cover an unreadable file or the URL. |
| `--max-staleness`, 30 s | Nobody repairs a typo in 30 s. |

**Cost.** A typo or an outage that lasts over 15 minutes now stops all clients of that source, where it used to stop none. Within those minutes a removed user still has access: no node can know of the removal.
An S3 location adds `--refresh-interval`, since a poll may reuse a listing. Each statement reads the clock once more.

**Test.** `regression/lost_changes/invalid_users_file_keeps_removed_user.py`. As an expected failure it demanded a refusal at once, which contradicts
`token_keys_rotate_at_url.py` and `shared_config_reaches_all_nodes.py`. It now demands one after the stated time, of users and keys, for logins, open sessions and HTTP, and the recovery.

A model that tested the fix found that script too lenient, so it now checks each source at its own bound, and access before it. It also noted that a failed S3 listing was kept for `--refresh-interval`, which may exceed the limit. It is now repeated after at most 5 s, which `S3SourceTest` checks.
