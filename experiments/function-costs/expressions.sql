id * 3 + category
amount * amount / 7
round(score::numeric, 2)
round(amount / 3, 1)
ln(score)
power(score, 0.3)
ln(amount + 1)
sqrt(amount)
power(amount, 2)
exp(amount / 10000)
score::text
amount::text
event_time::text
digits::bigint
digits::numeric
width_bucket(amount, 0, 10000, 20)
width_bucket(score, 0, 10000, 20)
gcd(id, 360)
date_trunc('month', update_time)
extract(dow FROM event_time)
to_char(event_time, 'YYYY-MM-DD')
to_char(event_time, 'Mon DD HH24:MI')
to_char(amount, 'FM999G999D00')
to_timestamp(id)
age(event_time, TIMESTAMP '2020-01-01')
update_time AT TIME ZONE 'Europe/Berlin'
to_date(left(event_time::text, 10), 'YYYY-MM-DD')
lower(url)
initcap(url)
translate(url, 'abc', 'x')
replace(url, 'page', 'p')
split_part(url, '/', 3)
url || '-' || id
format('%s:%s', label, id)
lpad(digits, 12, '0')
md5(url)
md5(url)::uuid
encode(sha256(url::bytea), 'hex')
ascii(url)
url ILIKE '%site12%'
url ~ 'Site1[0-9]+\.'
substring(url FROM 'ref=(\d+)')
substring(url FROM '^(https?|ftp)://')
regexp_replace(url, '^https?://(?:www\.)?([^/]+)/.*$', '\1')
regexp_replace(url, '^(https?://)?(www\.)?([^/]+).*', '\3')
regexp_replace(url, '[0-9]+', 'N', 'g')
(string_to_array(url, '/'))[3]
document::json ->> 'plan'
document::jsonb -> 'user' ->> 'age'
document::jsonb @> '{"plan": "plan 1"}'
document::jsonb -> 'tags' ? 'a'
document::jsonb ?| ARRAY['a', 'plan']
jsonb_array_length(document::jsonb -> 'tags')
jsonb_typeof(document::jsonb -> 'id')
document::jsonb
json_build_object('id', id, 'label', label)::text
jsonb_build_object('id', id, 'label', label)
7 = ANY (numbers)
numbers @> ARRAY[7::bigint]
numbers && ARRAY[7::bigint, 8]
array_to_string(numbers, ',')
id
url
length(url)
upper(label)
label || '/' || category
label || '/' || label
left(url, 20)
substr(url, 9, 20)
trim(url)
strpos(url, 'page')
url LIKE '%page/A%'
url ~* 'site(12|34)'
url < 'https://www.Site5'
concat_ws('/', label, category, quantity)
coalesce(nullif(label, 'Label 1'), 'other')
CASE WHEN quantity < 100 THEN 'small' WHEN quantity < 5000 THEN 'medium' ELSE 'large' END
CASE WHEN category < 50 THEN amount ELSE 0 END
CASE WHEN category < 50 THEN url ELSE label END
CASE category WHEN 1 THEN 10 WHEN 2 THEN 20 WHEN 3 THEN 30 WHEN 4 THEN 40 ELSE 0 END
CASE WHEN quantity > 0 THEN score / quantity END
category IN (1, 5, 9, 33, 47, 80)
greatest(quantity, category)
amount / nullif(quantity, 0)
100.0 * category / nullif(quantity, 0)
quantity / 1000.0
round(quantity / 1000.0, 1)
floor(amount / 50) * 50
amount * 1.19
round(amount * 1.19, 2)
round(amount)
amount::float8
amount::int
floor(score / 10)
id % 7
id::text
event_time::date
event_time::date::text
event_time + interval '1 month'
event_time - TIMESTAMP '2026-01-01'
extract(epoch FROM event_time - TIMESTAMP '2026-01-01')
floor(extract(epoch FROM event_time) / 300) * 300
extract(hour FROM event_time)
extract(year FROM event_time)
extract(week FROM event_time)
date_trunc('week', event_time)
date_trunc('month', event_time)
make_date(2026, category % 12 + 1, 1)
numbers[2]
label || '/' || (document::json ->> 'plan')
