"""A filter finds all rows of a categorical column that fastparquet has written with statistics.

That writer's bounds are the first and the last category that occur, which need not be the least and the greatest value.

CONTROL=1 sorts the categories.
"""

import fastparquet
import pandas as pd
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

CATEGORIES = [3, 9, 1, 5]
COLUMNS = ("tenant_id", "status")


def find_violations() -> list[str]:
    values = pd.Categorical(CATEGORIES, categories=sorted(CATEGORIES) if IS_CONTROL else CATEGORIES)
    violations = []
    with create_temp_directory() as data:
        (data / "events").mkdir()
        fastparquet.write(str(data / "events/1.parquet"), pd.DataFrame(dict.fromkeys(COLUMNS, values)), stats=True)
        with Cluster(data, "--workers", "1", "--memory", "512MB") as cluster:
            for column in COLUMNS:
                for value in CATEGORIES:
                    row_count = cluster.run_query(f"SELECT count(*) FROM events WHERE {column} = {value}")[0][0]
                    if row_count != 1:
                        violations.append(f"{column} = {value}: expected=1 actual={row_count}")
    return violations


run_check(find_violations)
