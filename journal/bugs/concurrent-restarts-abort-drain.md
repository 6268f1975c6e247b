# Concurrent restarts cut each other's drains

- **Found by.** A model that tested the [fix of `cluster stop`](stop-waits-for-drain-of-restart.md) independently. No release had this bug.
- **Symptom.** With three `cluster restart` commands at once, steady exports failed after a few seconds.
- **Cause.** Each command probed the stop's byte with an exclusive lock, and took another's probe for a stop.
- **Fix.** A probe is a shared lock.
- **Cost.** None.
- **Test.** `CommandLockTest`, in which another process holds each kind of lock. It fails without the fix.
