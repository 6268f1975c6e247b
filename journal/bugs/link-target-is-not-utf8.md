# A link to a path that is not UTF-8 was unreadable

- **Found by.** A model that reviewed the storage fixes independently. No release had it.
- **Cause.** The `O_PATH` descriptor was opened by the string of the resolved path, which had lost the invalid bytes.
- **Fix.** The kernel resolves the links, and the resolved path is read from the descriptor.
- **Test.** `regression/errors/link_target_is_not_utf8.py`.
