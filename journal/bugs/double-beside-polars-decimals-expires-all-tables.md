# One double beside Polars' decimals expired every table

- **Found by.** A model that tested the system independently. The finder's script is `double_beside_polars_decimals_expires_all_tables.py`.
- **Cause.** Only numbers with bounds were searched for long values in the background. Those without were read in full within the refresh, on virtual threads that occupied every carrier.
- **Fix.** All numbers go to the background search, of which a refresh awaits two million rows.
- **Cost.** In a large table without bounds, a long value now fails with 22003 until the search reaches it, as it already did with bounds.
- **Test.** `regression/errors/unbounded_decimals_delay_refresh.py`.
