# Large results broke the console's layout

- **Found by.** A model that tested the console independently, in Chromium.
- **Symptom.** A result of 100 columns blocked the page for 3 s, a long error widened it, and at 1,280 px a statement had 18 characters. "show all" added `&undefined=` to the URL. The example dashboard stayed empty without a token or without rows.
- **Cause.** All cells were laid out at once, the status could not wrap, and fixed columns took the width. The click handler took every link for a filter. The example fetched its token outside its error handler.
- **Fix.** A result grows by 10,000 cells as it is scrolled, and the status wraps. Below 1,500 px, the coordinator and the scanned rows are only in a query's details. Only filter links change the URL. The example reports both cases.
- **Cost.** The browser's search finds only the rows that have been rendered.
- **Test.** `console-display.js` and `embedded-dashboard.js`.
