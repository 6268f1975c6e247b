"""While a schema cannot be listed, the lookup of a computed name and `pg_class` fail instead of omitting its new table."""

from harness import run_check
from schema_outage import check_cases

CASES = [("public", "SELECT count(to_regclass(name)) FROM (VALUES ('events'), ('sales.refunds')) AS names(name)", 2, True),
         ("public", "SELECT count(*) FROM pg_class WHERE relname = 'refunds'", 1, True)]

run_check(lambda: check_cases(CASES))
