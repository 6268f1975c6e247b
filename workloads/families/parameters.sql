SELECT 0 AS unused
