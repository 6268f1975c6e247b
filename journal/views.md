# Views

A view is a parsed query that the binder expands like a subquery, in an environment without the statement's `WITH` names and outer columns. The tenant restriction
needed no new code, because every scan is created in one place.

The difficulty was literals. A statement's literals are parameters, identified by their index in its text, and a view's are in no such text.

| Option | Outcome |
|---|---|
| Prepend the views to the text as `WITH` queries | Not built: every execution would scan their text, and error positions would shift. |
| Bind a view's literals as constants | Not built: constants are parsed in UTC, and are not parsed again for an exact decimal type, so a view would differ from its own query. |
| Parameters whose text is stored in the cached plan | Chosen. |

As a check, the 333 queries of the SQL logic tests that read no table were each defined as a view. All returned the same bytes as the query itself.

A catalog query binds every view to learn its columns, since they depend on the tables' current schema and on what the session may see. A name that is both a table and a
view is an error, because either precedence would let a new directory or file change an answer silently.
