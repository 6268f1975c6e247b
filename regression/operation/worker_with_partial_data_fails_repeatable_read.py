"""A REPEATABLE READ transaction succeeds while one worker lacks the files of one table. CONTROL=1 gives it all files."""

from harness import run_check
from unmounted_worker import ROW_COUNT, check_sum, start_cluster


def find_violations() -> list[str]:
    with start_cluster(empty_directory="sorted_events") as cluster, cluster.connect() as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        return check_sum(connection, "sorted_events", ROW_COUNT)


run_check(find_violations)
