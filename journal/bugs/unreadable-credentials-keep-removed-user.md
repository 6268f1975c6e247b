# Unreadable users or keys keep a removed one valid (open)

**Found by.** The manual states it.

**Symptom.** While `users.json` is invalid or unreadable, or the key URL fails, a user or key that was removed there keeps its access.

**Cause.** A node cannot tell a failure that hides a removal from one that hides nothing, and the manual promises the previous version in
both cases.

**Fix.** None. A build that dropped all users and keys after a failed read was tried. One 503 of the key URL then refused every valid token,
and a `users.json` that was briefly absent from S3 closed every session, including the one that read the reason from `system.configuration`.
An expiry after a timeout would only postpone that outage. The failures that lasted without a cause or a report are fixed: polls that ended,
endless replies, pauses and relative paths. A token's `exp` bounds its exposure.

**Test.** `regression/lost_changes/invalid_users_file_keeps_removed_user.py` is expected to fail.
`regression/connections/token_keys_rotate_at_url.py` and `shared_config_reaches_all_nodes.py` require the previous version, and
failed with that build.
