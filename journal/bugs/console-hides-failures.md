# The console hid failures and mislabelled figures

- **Found by.** A model that tested the console independently, in Chromium.
- **Symptom.** While every query failed, the header was green beside "idle" and "0 queries/s". An average over a hidden tab's absence was the "last second". A stage had more "CPU" than its query. A bound user's query ran "on 0 workers", and its Tenants row counted queries that it could not list.
- **Cause.** The labels counted only finished queries, and assumed samples of one second. A stage's time is the elapsed time of its runs, which includes waits for a core. Bound users get no worker ids, and a tenant has one set of counters.
- **Fix.** The header reports frequent failures, and the throughput counts them. Labels name their sample's real length, and node rates discard old samples. A stage's time is labelled as run time, hidden workers are omitted, and a bound user's Tenants heading says whose usage it counts.
- **Cost.** The API still calls a stage's run time `cpu_millis`. Reading a thread's CPU clock after each operator call was not tried.
- **Test.** `console-display.js`, `console.js` and `console-sign-in.js`.
