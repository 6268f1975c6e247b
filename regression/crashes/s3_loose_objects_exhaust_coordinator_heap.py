"""150,000 objects directly below an S3 `--data` prefix do not end a coordinator of 128 MB. CONTROL=1 has 1,000."""

from harness import run_check
from s3_root_listing import check_start

run_check(lambda: check_start(lambda key: f'<Contents><Key>{key}</Key><Size>1000</Size><ETag>"0"</ETag></Contents>'))
