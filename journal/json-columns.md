# JSON columns are jsonb

**Problem.** Django's `JSONField` loads only `jsonb`, and statements that were written for the exported table call `jsonb_` functions.

| Option | Outcome |
|---|---|
| Only report the type as `jsonb` | Rejected: `GROUP BY` would separate values that the client sees as equal. |
| Convert when loading | Not built. It is the fastest, but one document with `\u0000` would make its column unreadable for all rows. |
| Convert in a projection over the scan | Built first. It converted rows that a limit or a join then removed. |
| Convert at each use, and a select item after its limit | Chosen. The optimizer already reads paths through the cast. |

Milliseconds on a million documents of 100 bytes, 2 busy cores, the best of 5 runs:

| Query | As `json` | Projection | At each use |
|---|---|---|---|
| Group by a member | 13 | 14 | 11 |
| `SELECT *`, top 50 | 33 | 373 | 26 |
| `SELECT *`, selective join | 62 | 608 | 23 |
| `IS NOT NULL` | 17 | 432 | 10 |
| `payload::text LIKE` | 50 | 457 | 327 |

The last row was the price: the text of `jsonb` is the canonical one. The scan now first searches the stored text for a part of the pattern that lies within one key or string, and converts only those documents and any with a backslash.
[That takes](fleet.md#what-each-change-gained) about half of the time that `json` took. A pattern of only digits and punctuation still converts every document, because numbers are rewritten.

The binder at first placed the conversions, which [changed results](bugs/json-ties-follow-stored-text.md). The optimizer does so now.
Structs and maps stay `json`, which keeps the order of their fields.
