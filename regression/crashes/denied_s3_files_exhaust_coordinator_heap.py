"""A table whose S3 objects may be listed but not read fails with 58030 or 53200, and does not end its coordinator.

CONTROL=1 allows the reads.
"""

import os
import zlib

import psycopg
from harness import IS_CONTROL, Cluster, run_check
from s3_mock import S3_PORT, TABLE_PREFIX, S3Handler, S3Server

MEMORY = os.environ.get("MEMORY", "128MB")
FILE_COUNT = int(os.environ.get("FILE_COUNT", "20000"))
PAGE_KEY_COUNT = 1000
DENIED_PREFIX = "data/denied/"
KEYS = [f"{DENIED_PREFIX}part-{index:06}.parquet" for index in range(FILE_COUNT)]


class DenyingHandler(S3Handler):
    def do_GET(self) -> None:
        if not self.path.startswith(f"/bucket/{DENIED_PREFIX}"):
            super().do_GET()
        elif IS_CONTROL:
            self.path = f"/bucket/{TABLE_PREFIX}0.parquet"
            super().do_GET()
        else:
            message = ("User: arn:aws:sts::123456789012:assumed-role/sluice/node is not authorized to perform: s3:GetObject on resource: "
                       f"arn:aws:s3:::{self.path[1:]} because no identity-based policy allows the s3:GetObject action")
            self.send_body(403, f"<Error><Code>AccessDenied</Code><Message>{message}</Message></Error>".encode())

    def build_listing(self, parameters: dict[str, str]) -> bytes:
        if parameters["prefix"] == "data/":
            return super().build_listing(parameters).replace(b"<CommonPrefixes>", b"<CommonPrefixes><Prefix>data/denied/</Prefix></CommonPrefixes><CommonPrefixes>")
        if parameters["prefix"] != DENIED_PREFIX:
            return super().build_listing(parameters)
        start_key = parameters.get("continuation-token") or parameters.get("start-after", "")
        keys = [key for key in KEYS if key > start_key]
        content = self.server.objects[f"{TABLE_PREFIX}0.parquet"][0]
        entries = [f'<Contents><Key>{key}</Key><Size>{len(content)}</Size><ETag>"{zlib.crc32(content)}"</ETag>'
                   "<LastModified>2020-01-01T00:00:00Z</LastModified></Contents>" for key in keys[:PAGE_KEY_COUNT]]
        trailer = (f"<IsTruncated>true</IsTruncated><NextContinuationToken>{keys[PAGE_KEY_COUNT - 1]}</NextContinuationToken>"
                   if len(keys) > PAGE_KEY_COUNT else "<IsTruncated>false</IsTruncated>")
        return (f"<ListBucketResult><Name>bucket</Name><Prefix>{DENIED_PREFIX}</Prefix><KeyCount>{len(entries)}</KeyCount>"
                f"{''.join(entries)}{trailer}</ListBucketResult>").encode()


def find_violations() -> list[str]:
    with S3Server() as server:
        server.RequestHandlerClass = DenyingHandler
        server.put_file("0.parquet", {"tenant_id": [1, 2]}, upload_time=0)
        try:
            with Cluster("s3://bucket/data", "--s3-endpoint", f"http://127.0.0.1:{S3_PORT}", "--workers", "1", "--coordinator-memory", MEMORY,
                         env={"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}) as cluster:
                actual = cluster.run_query("SELECT count(*) FROM events")
                violations = [] if actual == [(2,)] else [f"expected=2 {actual=}"]
                try:
                    rows = cluster.run_query("SELECT count(*) FROM denied WHERE tenant_id = 3")
                    violations += [] if IS_CONTROL else [f"the denied table returned {rows=}"]
                except psycopg.Error as error:
                    violations += [] if error.sqlstate in ("58030", "53200") and not IS_CONTROL else [f"sqlstate={error.sqlstate}: {error}"]
                return violations + [f"node_id={path.parent.name} has had an OutOfMemoryError"
                        for path in cluster.state_directory.glob("*/node.log") if "OutOfMemoryError" in path.read_text()]
        except RuntimeError as error:
            if "is not ready after" in str(error):
                return ["the coordinator did not finish its start"]
            if "OutOfMemoryError" not in str(error):
                raise
            return ["the coordinator ended with OutOfMemoryError during its start"]


run_check(find_violations)
