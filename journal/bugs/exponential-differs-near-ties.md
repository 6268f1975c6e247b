# The last digit of `exp` differed from PostgreSQL's near a tie

- **Found by.** The model that fixed the scales of `numeric`, in 2 of 21,000 random statements.
- **Symptom.** `exp(-0.000000000000000067000000000000000000)` ended in 244, and PostgreSQL's in 245.
- **Cause.** Sluice rounded correctly. PostgreSQL rounds each term of its series to a few guard digits, and then rounds the sum.
- **Fix.** `ArbitraryPrecision` has PostgreSQL's series and working scales for `exp`, `ln`, `log` and `power`. The fast estimate decides only a result that is more than 10^-4 of a digit from a tie. 40,000 random calls, half of them with arguments just beside 0 or 1, then had no difference from PostgreSQL 18.
- **Cost.** 1 row in 5,000 takes the slow path instead of 1 in 500,000, as computed from the margins. The time was not measured.
- **Test.** `DecimalMathTest.returnsTheDigitsOfPostgres`.
