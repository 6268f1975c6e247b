-- class: light
-- weight: 1
SELECT count(*)
FROM samples WHERE url ~ '.*Site[0-9]+5\..*(AB|CD)[0-9].*'
