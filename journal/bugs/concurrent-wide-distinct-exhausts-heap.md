# Concurrent DISTINCT over wide rows exhausted the heap

Found by a model that tested the system independently. Twenty clients with rows of 4 MB ended workers of 1 GB.

**Cause.** Operators kept copies of a wide row that nobody reserved: scratch vectors, and their last input after its producer had released it. Each of a spill's 16 partitions also kept a buffer for the widest row.

**Fix.** An aggregation's scratch vectors reserve their strings before they grow. Before the driver passes a batch with over 512 kB of strings, it reserves two copies for the receiving operator,
less those 512 kB (`WideInputReservations`). That covers the other operators without a list of their fields. Spill partitions drop large buffers, and a string array above 512 kB grows by a quarter instead of doubling.

**Cost.** Queries over wide rows reserve more than they may use, so they spill or queue sooner. The effect on speed was not measured.

**Test.** `HeapAccountingTest`.
