# One large row broke a link

**Found by.** A model that tested the system independently.

**Symptom.** A permitted row of 60 MB closed the link between worker and coordinator, and other tenants' queries failed with 08006.

**Cause.** A message was one frame, which both ends held whole in their small direct memory.

**Fix.** Frames have at most 256 kB. The transport sends a larger message in fragments, without copying its payload in the heap, and more
urgent messages pass between them. A result chunk is divided into messages of its own, so the coordinator reserves or refuses it at the
first. This changes the protocol between nodes. Small messages are copied once more; the cost was not measured.

**Test.** `NettyTransportTest.urgentMessageOvertakesTheFragmentsOfALargeOne`, `ResultMemoryTest` and
`regression/crashes/large_row_breaks_links.py`.
