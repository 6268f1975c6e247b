"""Heavy joins leave the foreground levels, also after a small tenant that shares a row group with large ones has run their statement.

CONTROL=1 omits that execution.
"""

from harness import run_check
from heavy_joins_are_marked_light import find_violations

run_check(lambda: find_violations(shares_row_group=True))
