"""During one schema's outage, catalog functions give the right answer or 72000 (docs/tables.md, Changing files).

S3, which has only `sales`, answers 500 for longer than --refresh-interval + --max-staleness. Meanwhile `sales.refunds` is created.
A statement fails if its result depends on the tables that `sales` may have gained, and otherwise keeps its result.
The view `sales.revenue`, which reads `public.events`, stays in the catalogs. CONTROL=1 has no outage.
"""

from harness import run_check
from schema_outage import check_cases

# The search path, the statement, its result without an outage, and whether it fails during the outage.
CASES = [("sales,public", "SELECT to_regclass('events') IS NOT NULL", True, True),
         ("sales,public", "SELECT count(name::regclass) FROM (VALUES ('events'), ('orders')) AS names(name)", 2, True),
         ("sales,public", "SELECT count(*) FROM pg_class WHERE relname = 'events' AND pg_table_is_visible(oid)", 1, True),
         ("public", "SELECT to_regclass('sales.refunds') IS NOT NULL", True, True),
         ("sales,public", "SELECT count(*) FROM information_schema.views WHERE table_name = 'revenue'", 1, False),
         ("sales,public", "SELECT to_regclass('orders') IS NOT NULL AND to_regclass('public.events') IS NOT NULL", True, False),
         ("sales,public", "SELECT to_regclass('public.missing') IS NULL AND to_regclass('123') IS NOT NULL", True, False),
         ("public,sales", "SELECT count(*) FROM pg_class WHERE relname IN ('events', 'orders') AND pg_table_is_visible(oid)", 2, False)]

run_check(lambda: check_cases(CASES))
