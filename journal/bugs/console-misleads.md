# The console showed misleading states and figures

- **Found by.** A model that tested the console independently, in Chromium.
- **Symptom.** Selected text kept a lost worker "active". A resting pointer hid new queries, and the list ended at 100 rows without a notice. A proxy's 504 looked like a result with "NaN rows". A query of a restarted coordinator stayed "running". Waiting queries showed as "idle", estimated latencies had no label, and at 1,100 px tenants were cut off and Cancel was off screen.
- **Cause.** Every selected text was frozen, hovering paused the list without limit, any unknown line counted as the end marker, and a failed lookup kept the last state.
- **Fix.** States are updated under a selection. A resting pointer holds the rows only on a button or link, where a moved row would cancel the wrong query. Only an `end` line of a JSON Lines response is a success. The labels name estimates and limits, and the Cancel column stays in view.
- **Cost.** A change of state ends a selection of that word.
- **Test.** `console.js` and `console-faults.js`, which `RealClientTest` runs. They also check the latency label, the counts of statements that fail before they run, and the [queue time](queue-time-omits-waiting-queries.md).
