# Pauses of under 2 s never made a worker intermittent

- **Found by.** A model that tested operations independently.
- **Symptom.** One of two workers paused for 1.5 s at a time, 20 ms apart. A query of 2 s had not ended after 60 s.
- **Cause.** Only suspected time added up, and each such pause raised the round trip at which a worker is suspected.
- **Fix.** Round trips of over 300 ms add up too, whether or not they cause a suspicion. The query now ends after 12 s.
- **Failed attempt.** Subtracting all other time missed pauses of 0.5 s, because some probes fall between two. Gaps of one probe interval are free.
- **Cost.** A worker behind a link that takes over 300 ms for nearly every probe is also avoided, if there are others.
- **Test.** `RepeatedPausesTest.replacesAHeavyAttemptWhateverTheLengthOfThePauses`.
