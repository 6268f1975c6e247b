"""150,000 prefixes directly below an S3 `--data` prefix do not end a coordinator of 128 MB. CONTROL=1 has 1,000."""

from harness import run_check
from s3_root_listing import check_start

run_check(lambda: check_start(lambda key: f"<CommonPrefixes><Prefix>{key}/</Prefix></CommonPrefixes>"))
