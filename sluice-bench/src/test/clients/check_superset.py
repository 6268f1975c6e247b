"""Checks that Superset lists tables, builds datasets and runs charts, through its REST API. The PG* variables name the server."""
import os
import secrets
import sys
import tempfile
from pathlib import Path
from typing import Any

home_directory = tempfile.TemporaryDirectory(prefix="superset-")
configuration_file = Path(home_directory.name, "superset_config.py")
configuration_file.write_text("WTF_CSRF_ENABLED = TALISMAN_ENABLED = RATELIMIT_ENABLED = False\nLOG_LEVEL = 'WARNING'\n")
os.environ.update(SUPERSET_HOME=home_directory.name, SUPERSET_CONFIG_PATH=str(configuration_file),
                  SUPERSET_SECRET_KEY=secrets.token_hex(), SCARF_ANALYTICS="false")

# Superset reads the environment when it is imported.
from superset import db, security_manager  # noqa: E402
from superset.app import create_app  # noqa: E402

application = create_app()
password = secrets.token_hex()
with application.app_context():
    security_manager.user_model.metadata.create_all(db.engine)
    application.appbuilder.add_permissions(update_perms=True)
    security_manager.sync_role_definitions()
    security_manager.add_user("admin", "a", "b", "admin@example.com", security_manager.find_role("Admin"), password)
client = application.test_client()
login = client.post("/api/v1/security/login", json={"username": "admin", "password": password, "provider": "db"})
client.environ_base["HTTP_AUTHORIZATION"] = f"Bearer {login.json['access_token']}"


def call_api(path: str, body: dict[str, Any] | None = None) -> Any:
    response = client.open(f"/api/v1/{path}", method="GET" if body is None else "POST", json=body)
    if response.status_code >= 300:
        sys.exit(f"path={path} status={response.status_code}: {response.text}")
    return response.json


def run_sql(sql: str) -> list[dict[str, Any]]:
    return call_api("sqllab/execute/", {"database_id": database_id, "schema": "public", "sql": sql})["data"]


def run_chart(dataset_id: int, **query: Any) -> list[dict[str, Any]]:
    body = {"datasource": {"id": dataset_id, "type": "table"}, "queries": [query]}
    return call_api("chart/data", body)["result"][0]["data"]


uri = f"postgresql://sluice@{os.environ['PGHOST']}:{os.environ['PGPORT']}/sluice"
call_api("database/test_connection/", {"sqlalchemy_uri": uri})
database_id = call_api("database/", {"database_name": "sluice", "sqlalchemy_uri": uri})["id"]
assert "public" in call_api(f"database/{database_id}/schemas/")["result"]
assert "events" in [table["value"] for table in call_api(f"database/{database_id}/tables/?q=(schema_name:public)")["result"]]
columns = call_api(f"database/{database_id}/table_metadata/?name=events&schema=public")["columns"]
assert {column["name"]: column["type"] for column in columns}["event_time"].startswith("TIMESTAMP"), columns

# A time series of the three most frequent countries, which Superset selects with a join.
events_id = call_api("dataset/", {"database": database_id, "schema": "public", "table_name": "events"})["id"]
week = {"columnType": "BASE_AXIS", "expressionType": "SQL", "sqlExpression": "event_time", "label": "week", "timeGrain": "P1W"}
series = run_chart(events_id, columns=[week, "country"], series_columns=["country"], series_limit=3, metrics=["count"],
                   filters=[{"col": "event_time", "op": "TEMPORAL_RANGE", "val": "2000-01-01 : 2100-01-01"}])
expected = run_sql("""
    SELECT country, count(*) FROM events
    WHERE country IN (SELECT country FROM events GROUP BY 1 ORDER BY count(*) DESC LIMIT 3)
    GROUP BY 1, date_trunc('week', event_time)""")
assert expected, "the table has no rows"
assert sorted((row["country"], row["count"]) for row in series) == sorted((row["country"], row["count"]) for row in expected)

# A virtual dataset, and the values of its filter.
sql = "SELECT region, amount FROM orders JOIN tenants USING (tenant_id)"
revenue_id = call_api("dataset/", {"database": database_id, "schema": "public", "table_name": "revenue", "sql": sql})["id"]
region = min(call_api(f"datasource/table/{revenue_id}/column/region/values/")["result"])
total = {"expressionType": "SIMPLE", "aggregate": "SUM", "column": {"column_name": "amount"}, "label": "total"}
[actual] = run_chart(revenue_id, metrics=[total], filters=[{"col": "region", "op": "IN", "val": [region]}])
[expected_row] = run_sql(f"SELECT sum(amount) AS total FROM ({sql}) t WHERE region = '{region}'")
assert float(actual["total"]) == float(expected_row["total"]), (actual, expected_row)
