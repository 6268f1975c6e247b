# Regular expressions

## Problem

Matching must take linear time. The first version translated PostgreSQL's syntax for RE2/J, which simulates the NFA for every
character of a decoded string. It was 12 times slower than DuckDB, the worst of all SQL families.

## Options

Two million URLs, one thread, on a shared and loaded machine:

| Engine | `regex_match` | `regex_replace` |
|---|---|---|
| DuckDB | 472 ms | 1,079 ms |
| RE2/J (commit c06f3d4) | 5,752 ms | 13,117 ms |
| Lazy DFA, and a memoizing backtracker for groups | 223 ms | 1,049 ms |

`java.util.regex` under a step limit was rejected without a measurement: it returns the first match and PostgreSQL the longest.

## Choice

The engine in `execution.regex` reads UTF-8 in place. It also has PostgreSQL's word constraints and its rule that the first quantifier
decides between the longest and the shortest match, which the translation could only approximate. The cost is a parser and two matchers
to maintain. RE2/J remains as the oracle of a test with 3,000 random patterns.

## Skipping the automaton

Extracting the host of a million URLs with `regexp_replace` takes 0.37 s on two threads, as in DuckDB. The automaton, which only rejects texts, has 19% of the samples.
Skipping it while the previous text matched gave 593 to 633 ms of CPU time against 665, which is within the machine's noise, so it was not kept. A one-pass automaton that records groups would replace both passes.
