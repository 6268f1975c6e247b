# Under `OR` or `CASE`, a subquery's conjunct no longer guarded the next one

- **Found by.** The model that fixed it, by comparing generated statements with the release and PostgreSQL 18.
- **Symptom.** `... OR EXISTS (SELECT FROM events WHERE payload::json ->> 'type' = 'order' AND code::int = p.id)` failed with 22P02. The release answered it.
- **Cause.** JSON extraction had joined the calls that read a flag of the outer row. The conjunct was then correlated, and ran after the key. The projection of a flag also kept the outer query's filter from the subqueries below it.
- **Fix.** A prefilter of the original conjunct precedes the flagged one. Decorrelation moves a filter through such projections, and puts correlated guards below a subquery that makes a partial call on their rows.
- **Cost.** The rows that pass are tested twice. It was not measured.
- **Test.** `logic/subquery_guards.test`.
