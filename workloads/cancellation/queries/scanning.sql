-- class: heavy
-- weight: 1
SELECT sum(duration_ms), max(page_path), min(referrer_domain), sum(engagement_score) FROM events
