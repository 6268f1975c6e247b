# `set_config` does not affect its own statement

A model that tested the system independently reported that `set_config('timezone', ...)` does not affect the other items of its `SELECT`.

| Item beside a change from UTC to Asia/Tokyo | PostgreSQL 18 | Sluice |
|---|---|---|
| An earlier `to_timestamp(0)::text` | UTC | UTC |
| A later `to_timestamp(0)::text` | Tokyo | UTC |
| A later `timestamptz '1970-01-01'` | UTC | UTC |
| A later `current_setting('timezone')` | Tokyo | Tokyo |
| `to_timestamp(0)::text` in the next statement | Tokyo | Tokyo |

PostgreSQL's result depends on when it evaluates each item, and its manual says under "Expression Evaluation Rules" that "the order of evaluation of subexpressions is not defined". That passage does not name select lists. Sluice's text is the one that evaluating the cast first gives, so no change was attempted, and [the manual](../docs/clients.md#session-settings) states the difference.
