# Partition values were rounded to a stored column's type

Found by a model that tested the system independently. `rate=1.25` became 1.3 beside files with numeric(5,1), and a time of day was dropped beside files with a
date.

**Cause.** The type came from the stored columns alone, and only integers and UUIDs were checked after parsing.

**Fix.** The type is widened for the partition values. One that still does not fit exactly, such as nanoseconds or a long integer in a double, makes the column
unreadable in that file.

**Test.** `PartitionTypeTest.widensStoredColumnForPartitionValue` and `refusesValueThatWouldBeRounded`.
