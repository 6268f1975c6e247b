# Commands printed a stack trace on a full disk

- **Found by.** A model that tested operation independently.
- **Symptom.** `cluster start` with its state directory on a full disk printed an `IOException` with its stack trace.
- **Cause.** The command line handled only `ConfigurationException`.
- **Fix.** An I/O error that ends any command is one line on standard error, with exit status 1.
- **Cost.** None. The JDK's message for a failed write names no file.
- **Test.** `CommandLineTest.reportsIoErrorWithoutStackTrace`.
