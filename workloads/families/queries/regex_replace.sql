-- class: light
-- weight: 1
SELECT max(regexp_replace(url, '^https?://(?:www\.)?([^/]+)/.*$', '\1'))
FROM samples
