SELECT 'events_' || i AS table_name FROM range(6) t(i)
