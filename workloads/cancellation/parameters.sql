-- Each query stays in the state that its name gives for longer than a cancellation's delay.
SELECT count(*) // 10 AS tenth_count FROM events
