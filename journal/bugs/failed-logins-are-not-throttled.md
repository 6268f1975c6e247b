# Failed logins were not throttled

**Found by.** The manual stated it.

**Symptom.** A client could try passwords as fast as a coordinator checked them.

**Cause.** Nothing counted failures.

**Fix.** After ten failures of one user from one address, `LoginThrottle` checks their logins one at a time, and each failure delays the
next check by 100 ms. That ends a minute after the last failure. A lockout was rejected: behind a proxy, one client with an old password
would exclude all others. Delaying only the reply was rejected too: a client can take silence for a failure.

**Cost.** A right password waits behind the wrong ones of the same user and address. Guesses from many addresses, or for many users, are
limited only for each pair.

**Test.** `LoginThrottleTest`
