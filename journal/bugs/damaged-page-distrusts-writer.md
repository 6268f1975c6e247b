# A damaged page failed filters that its statistics excluded

- **Found by.** A model that tested [the verification of bounds](unverified-bound-loses-rows.md) independently. No release had this.
- **Symptom.** `id = 7` failed with XX001 for a row group whose bounds exclude 7.
- **Cause.** A page without a checksum decoded to a value outside the bounds. The table then distrusted the writer, and each filter read the rest of the chunk, which could not be decoded.
- **Fix.** A reader reports a contradiction only after it has decoded the rest of the chunk. If that fails, the chunk is damaged, and its statistics stay in force.
- **Cost.** One further decode of one chunk for each contradiction. Damage that leaves a whole chunk decodable still looks like a wrong bound, and makes filters read all other chunks of that writer.
- **Test.** `regression/errors/damaged_page_fails_excluding_filter.py`.
