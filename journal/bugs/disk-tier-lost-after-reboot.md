# A reboot voided the disk tier

Found by a model that tested the system independently. After a reboot of the coordinator's machine, workers decoded all local files again.

**Cause.** The boot id, which tells machines from one image apart, was part of each file's version.

**Fix.** The version keeps only the data directory's device and inode. The boot id goes into the origin that a worker announces, so copies are still recognized
and verified by their hash. A device number that changes at a reboot still voids the tier.

**Test.** `regression/operation/disk_tier_lost_after_reboot.py`.
