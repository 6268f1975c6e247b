# `aot-cache` kept a stale cache after an upgrade in place

- **Found by.** A model that tested the system independently.
- **Symptom.** After a jar of an installation changed, `aot-cache` said that the cache exists. The nodes started without mapping it, and so lost the faster start.
- **Cause.** `AotCache` checked only that the file exists. The JVM rejects a cache of other jars.
- **Fix.** It asks the JVM, with `-XX:AOTMode=on -version`, and replaces a rejected cache.
- **Cost.** One more JVM start in `aot-cache` and in `cluster start --profile small`; not measured.
- **Test.** `regression/operation/aot_cache_stale_after_upgrade.py`.
