# A VARIANT that is shredded 50 levels deep was refused

- **Found by.** A model that tested the system independently, while reading the code.
- **Symptom.** A file with such a column counted as malformed, although a VARIANT may have 400 levels.
- **Cause.** A schema could have 100 levels, of which a shredded object takes two and an array three.
- **Fix.** The levels inside a VARIANT have their own limit. The recursive methods of a schema use loops, which need less stack than streams.
- **Cost.** None.
- **Test.** `regression/wrong_answers/variant_layouts_are_recognized.py`.
