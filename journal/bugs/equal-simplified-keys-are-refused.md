# Grouping sets refuse statements whose rows were right

- **Found by.** A model that tested recent fixes independently.
- **Symptom.** `ROLLUP (CASE 'region' WHEN 'region' THEN region ELSE country END, region)` gives 0A000. So does `amount::bigint / 10` of a `bigint` beside the keys `amount / 10` and `amount`. Both had PostgreSQL's rows before the [check of simplified keys](grouping-keys-match-other-syntax.md#simplified-keys).
- **Cause.** `SimplifiedKeys.addKey` refuses two keys that become equal without looking at their uses. `KeySyntax` sees no types, so it counts a cast to the operand's own integer type as another construct.
- **Open.** No change was tried. Undoing either check restores wrong answers. Narrowing the first needs a rule for which of the two keys PostgreSQL reads in each clause and subexpression, and the second needs the operands' types in the comparison of syntax.
- **Workaround.** Name the key once, and leave out the cast.
- **Test.** `regression/errors/equal_simplified_keys_are_refused.py`, an expected failure.
