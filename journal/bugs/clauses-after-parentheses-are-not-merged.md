# Clauses after parentheses were applied to the limited rows

- **Found by.** A model that tested the core independently.
- **Symptom.** `(q ORDER BY id LIMIT 3) OFFSET 1` returned two rows instead of three, and `(q LIMIT 2) ORDER BY id DESC` other rows than PostgreSQL. After `WITH ... (q)`, a sort expression read the select list.
- **Cause.** The clauses were merged only if the inner query had no row limit, and the outer one no `WITH`.
- **Fix.** They are always merged, unless both queries have the same clause. PostgreSQL refuses that, and Sluice still runs the inner query first.
- **Cost.** Statements that relied on the nesting need a derived table; the changelog has the upgrade step.
- **Test.** `rewritten_syntax.test`.
