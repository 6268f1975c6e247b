"""Heavy joins do not run ahead of a light query after their statement has completed with a selective parameter.

CONTROL=1 omits that execution.
"""

from harness import run_check
from heavy_joins_are_marked_light import find_violations

run_check(lambda: find_violations(has_parameter=True))
