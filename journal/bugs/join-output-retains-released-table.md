# A join's last output kept its released table on the heap

- **Found by.** `HeapAccountingTest`.
- **Symptom.** A FULL JOIN of values of 1 MB had 9.8 MB of live objects beyond its reservations.
- **Cause.** The consumer still referred to the last output vector, whose unread strings referred to the pages of the released table.
- **Fix.** `Prober` clears such vectors when it closes.
- **Cost.** One check for each output column. The time was not measured.
- **Test.** `HeapAccountingTest.reservationsCoverLiveObjects`.
