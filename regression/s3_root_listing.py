"""Starts a cluster on an S3 prefix that has one table and many other entries with long keys."""

from collections.abc import Callable

from harness import IS_CONTROL
from s3_mock import S3Handler, S3Server

PAGE_KEY_COUNT = 1000
PAGE_COUNT = 1 if IS_CONTROL else 150


def check_start(format_entry: Callable[[str], str]) -> list[str]:
    """`format_entry` returns the XML element of a key in a listing."""

    class RootListingHandler(S3Handler):
        def build_listing(self, parameters: dict[str, str]) -> bytes:
            page_index = int(parameters.get("continuation-token", "0")) if parameters["prefix"] == "data/" else PAGE_COUNT
            if page_index == PAGE_COUNT:
                return super().build_listing({**parameters, "continuation-token": ""})
            entries = "".join(format_entry(f"data/z{page_index:04}-{index:04}-{'x' * 900}") for index in range(PAGE_KEY_COUNT))
            return (f"<ListBucketResult><Name>bucket</Name>{entries}<IsTruncated>true</IsTruncated>"
                    f"<NextContinuationToken>{page_index + 1}</NextContinuationToken></ListBucketResult>").encode()

    with S3Server() as server:
        server.RequestHandlerClass = RootListingHandler
        server.put_file("0.parquet", {"tenant_id": [1, 2]}, upload_time=0)
        try:
            with server.create_cluster("--coordinator-memory", "128MB") as cluster:
                actual = cluster.run_query("SELECT count(*) FROM events")
                return [] if actual == [(2,)] else [f"expected=2 {actual=}"]
        except RuntimeError as error:
            if "OutOfMemoryError" not in str(error):
                raise
            return [f"a node ended with OutOfMemoryError during the start: {str(error)[:300]}"]
