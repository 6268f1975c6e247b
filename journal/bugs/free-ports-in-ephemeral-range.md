# `cluster start` chose ports within a wide ephemeral range

- **Found by.** A model that audited the system's faults.
- **Symptom.** With ephemeral ports from 16,384, a worker's restart failed twice, because an outgoing connection had taken its port.
- **Cause.** Free ports were always chosen from 23,000 to 31,999.
- **Fix.** They are chosen below the kernel's range, if 9,000 unprivileged ports lie there.
- **Cost.** None.
- **Test.** `PortAllocatorTest.choosesFreePortsBelowTheEphemeralRange`.
