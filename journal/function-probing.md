# Finding wrong values in functions and casts

## Problem

100,000 random queries agreed with PostgreSQL, yet twenty short statements did not: `P.M.` in a
template was ignored, CET had no summer time, `power` went through a double. The generator composes
many operators over ordinary values. These faults need one function and an unusual value.

## Method

Three sets of statements ran on PostgreSQL 18.6 and on Sluice. A difference counts if both return a
value. Numbers of type `numeric` may differ by 10^-16 or in PostgreSQL's last digit, doubles by 10^-15 relative.

| Set | Statements | Differences before | After |
|---|---|---|---|
| Each signature of `pg_proc` and `pg_operator` and each cast, on boundary values; random templates, date, interval and array literals; every zone and abbreviation | 103,398 | 6,259 | 51 |
| Queries of 46 files of PostgreSQL 15's regression suite, with small tables as `VALUES` | 6,115 | 156 | 23 |
| Random regular expressions with groups | 20,000 | 1,042 | 0 |

## Decisions

| Fault | Options | Chosen |
|---|---|---|
| Templates: over half of the differences | Patch each pattern, or follow PostgreSQL's consumption of input token by token. | The second. `to_number` had stripped all non-digits, and no patch makes that positional. |
| Zone abbreviations | The JDK's names are today's, from CLDR (`GMT-03:00`, `HAST`): 250 of 600 zones were wrong for 2024. The system's zoneinfo may be absent. Joda-Time ships the database's names. | Joda-Time for names only. If its offset differs from the JDK's, the offset is printed. |
| CET | One table served the setting and values. PostgreSQL prefers the region in the setting and the abbreviation in a value. | Two look-ups. |
| `extra_float_digits` | Refuse values below 1, or pass it wherever the zone goes. | `FormatSettings`. |
| `character(n)` | A new `TypeKind` reaches every switch and hash table. Padded storage breaks equality. | Stored without padding, which is how most functions see it. The type's `padding` applies in output and patterns. |
| `x::numeric \|\| '$'` gave 16 digits | A scale in each value changes every vector and key. Omitting zeros is exact for doubles but prints 12.50 as 12.5. A set of possible scales in the type prints 3.00 as 3. | The type omits zeros, and within one expression the binder derives the exact scale as a second expression. |
| `(http\|https).*` captured `http` | Tagged automata implement POSIX's rule, but not PostgreSQL's mix of greedy and lazy parts. | The match is found as before, then divided with position sets. |

We expected the documented "groups follow the quantifiers from left to right" to matter only for odd
patterns. It changed 5% of random ones, and the URL pattern above.

Dividing a match costs about 9 µs for a URL. At first only patterns that repeat single characters
skipped it, and `^https?://(?:www\.)?([^/]+)/.*$` took 5.1 s for 500,000 rows. `GroupAmbiguity` now proves
for most practical patterns that backtracking already has PostgreSQL's order: 0.6 s, and no difference in
150,000 random patterns. A repeated ambiguous group is quadratic, and reaches the step limit before 100 kB.

## What still differs

- `to_char(..., 'TZ')` at 741 instants from 1840 to 2024 matched in 589 of 597 zones. Windhoek, which had WAT for CAT in
  1990, has [since been fixed](bugs/non-numeric-results-differ.md). Dublin and Eire are error 0A000 in the summer of 1925. In five zones, PostgreSQL's copy of the rules differs;
  for the three that we checked, the operating system's copy agrees with Sluice.
- Ties in windows, which PostgreSQL's unstable sort decides.

## Current zone rules

The JDK had the rules 2026a. From late 2026 on, they give a wrong offset for 13 zone names, Vancouver and Casablanca among them.

| Source | Version | Result |
|---|---|---|
| ThreeTen-Backport | 2026e | Converts to the JDK's rules without loss, but is a second library and lacks the latest version. |
| Joda-Time for all years | 2026f | Keeps regions apart that PostgreSQL merges, so times before 1970 would differ. |
| Joda-Time from 1970 on, the JDK before | 2026f | Chosen. Sampled every five days from 1970 to 2096, the two differ only for those 13 names. |

Our PostgreSQL has 2026c, so it is now the one that is wrong for Winnipeg, Inuvik and Havana.

## Equal keys of grouping sets

We took `SELECT g a, g b ... GROUP BY GROUPING SETS (a, b) ORDER BY a, b` for a mere tie, which it is: PostgreSQL sorts by `a` alone.
But it also sorts by `a` for `ORDER BY b`, and `DISTINCT` drops rows that differ in `b`. Copying that would break the promise of ordered output, so those forms are refused.

## Input that PostgreSQL rejects

The first comparison ignored statements that only PostgreSQL rejects. There were 727, and we expected harmless leniency. Over half are now errors.

| Cause | Statements | Example | Now |
|---|---|---|---|
| A year read as a compact time, or a partial or invalid date ignored, in a `time` | 165 | `'Jun 13 1957'::time` was 19:57 | Error, unless the date is complete and valid |
| A number without a unit anywhere in an interval; no field at all | 130 | `'2020-01-01 00:00'::interval` was 2020 days less 13 months | Error; the unit `quarter` is documented |
| Date fields in another order, repeated, or `T` without a time | 106 | `'Sept 2024-07-01'` was September 7 at offset -1 | Error; unambiguous orders are documented |
| `TH` without a digit | 121 | | Error |
| An offset or century out of range in a template | 9 | | Error |
| A field repeated with the same value in a template | 94 | `YYYY` and `YY` | Right value, documented |
| A JSON value as the key of `json_object_agg` | 7 | | Error |
| Ragged arrays | 24 | | Documented |
| PostgreSQL's intermediate overflows and limits | 71 | `avg` of 1e308 and 0 | Right value, documented |

One of the two "malformed" number templates was a general fault: a 9 after `V` does not count for the position of the first 0.

## Types without a representation

| Fault | Options | Chosen |
|---|---|---|
| `regclass` printed its OID, and `current_time` no offset | A `TypeKind` for each reaches every switch. Refusing them breaks clients' catalog queries. | `DisplayForms` tracks such expressions in the binder, and converts them where text is needed. Plans and workers see only `bigint` and `time`. |
| `character(n)` with other strings | PostgreSQL keeps each value's padding but ignores it in equality, which needs a type without bitwise equality. Refusing by type rejects `code::char(2) = $1` from JDBC, which declares `varchar`. | An error only for a value with trailing spaces, the only kind whose answer can differ. |
| A literal took the padding of `character(n)` in `coalesce` | Making every such result `bpchar` refuses `coalesce(code::char(3), 'n/a')` for a short code. | A literal of length `n` keeps the type. Any other gives `bpchar`, with the error for trailing spaces. |
| `a[1]` of two dimensions | NULL everywhere leaves no way to read an inner list of Parquet. | NULL unless the array may come from a table's list of lists. An untracked origin is an error. At first it kept the list, which was a wrong value for `VALUES` and `ARRAY(subquery)`. |
| `TZ` before 1970 | The JDK merges regions that agree since 1970, and Joda-Time does not, so Amsterdam had Brussels's offsets and its own names. | The names come from the region whose history in Joda-Time has all the JDK's offsets. Comparing only at transitions missed Monaco, which differs from Paris before the JDK's first one. |

We expected `text` to win when it meets `character(n)` in `coalesce`. It does in a comparison, but among
branches the first type wins, and in `CASE` that is the one of `ELSE`.

## JSON paths

40,000 random paths differed from PostgreSQL's 58 times, for two reasons: it ignores a suppressed error
at the top level of `.**`, and `exists` skips what a sign cannot negate. We first dismissed both as its
bugs. Then a random query hit the first, and both now follow PostgreSQL.

## Ties in the random queries

A query with ties has no oracle, so three checks stand in: equal bytes at all partition counts, equal
bytes without rewrites, and statements whose result is the same for any choice that is made once, such as
`r WHERE ... EXCEPT ALL r`, which PostgreSQL can check.

Only the third applies to commit 05161f3, and our first such statements found nothing there in 3,000
queries: equal references to a `WITH` query shared one plan, which hid the fault. It needs copies that
differ, by a filter on one reference, and a key that is not the first tie-breaker. With those, seed 99 finds it.
