-- The same three attributes as flat columns, struct fields, map values and members of a JSON document.
CREATE OR REPLACE MACRO pick(i, k, n) AS CAST(hash(xor(hash(i), hash(${seed} * 1000 + k))) % n AS BIGINT);

COPY (
  SELECT *,
         {'plan': plan, 'country': country, 'seats': seats, 'trace': 'trace-' || pick(event_id, 5, 100000000)} AS context,
         MAP {'plan': plan, 'country': country, 'seats': CAST(seats AS TEXT), 'page': '/page/' || pick(event_id, 6, 5000)} AS properties,
         json_object('trace', pick(event_id, 5, 100000000), 'plan', plan, 'geo', json_object('country', country), 'seats', seats) AS payload
  FROM (
    SELECT CAST(CASE WHEN i % 2 = 0 THEN 1 ELSE 2 + pick(i, 1, 100) END AS INTEGER) AS tenant_id,
           TIMESTAMP '2026-01-01' + to_milliseconds(i * 100) AS event_time, i AS event_id,
           ['free', 'pro', 'team', 'enterprise'][1 + pick(i, 2, 4)] AS plan,
           'country ' || pick(i, 3, 200) AS country, CAST(pick(i, 4, 500) AS INTEGER) AS seats
    FROM range(${row_count}) t(i)
  )
  ORDER BY tenant_id, event_time
) TO '${output_directory}/events/events.parquet' (FORMAT parquet);
