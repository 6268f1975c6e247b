# Plan cache: shapes, parameters and pinned literals

## Problem

The fixed cost of a query has a budget of 60 µs. Dashboards send literals in the text, so a cache
keyed by the text never hits.

## Options

Mean time per statement over the 18 dashboard queries (385 characters on average), best of eight
0.4 s loops on two pinned cores of a shared machine:

| Work on each statement | µs |
|---|---|
| Parse, bind and optimize (no cache) | 425 |
| Parse and bind (cache only the optimizer's result) | 140 |
| Parse (cache keyed by the syntax tree) | 40 |
| Scan to a shape key, look up, parse the literals (chosen) | 1.4 |
| Splitting and classifying the text, before any of these | 0.09 |

The scan alone measured 1.5 µs in the same run, so the look-up and the literals are within the
noise. ANTLR alone would take two thirds of the budget, which ruled out any key that needs a tree.

## Design

- **One lexer.** A separate shape scanner beside ANTLR's lexer could disagree about where a literal
  ends, which would reuse a plan for a different statement. The hand-written scanner therefore also
  feeds the parser.
- **Pinned by default.** Some literals decide structure: ordinals, type modifiers, the digits of
  `round`. Listing those places would turn each omission into a wrong answer. Instead a literal is a
  parameter only if the binder bound it as an expression and never read its value; every other one
  must repeat. An omission then costs a cache miss.
- **Equal literals share a parameter**, and the key says which are equal. `GROUP BY a / 10` then
  matches `SELECT a / 10` structurally with nothing pinned, and the optimizer sees that two tenant
  predicates agree. The price is an extra plan when a tenant id happens to equal another literal.
- **The type of a number is in the key**, so `1.5` and `1.25` have different plans and decimal
  result types stay exact.

## A wrong guess

The first version cached only plans, on the assumption that drivers describe a statement once and
execute it many times. Unnamed statements are described on every execution, at 140 µs each, so
descriptions now have a cache with the same key.
