"""A table's path may have a percent sign on a server that encodes the keys of a listing, but not the Prefix that it echoes.

SeaweedFS does that, also with StartAfter. CONTROL=1 encodes the Prefix too.
"""

from cloud_mocks import NODE_CREDENTIALS, S3_OPTIONS, Request, Response, S3Server, fetch_value, put_parquet_object
from harness import IS_CONTROL, Cluster, run_check


def find_violations() -> list[str]:
    put_parquet_object("data/sales_10%/1.parquet", {"amount": [5]})
    with S3Server() as server:

        def build_listing(request: Request) -> Response | None:
            if request.parameters.get("encoding-type") != "url":
                return None
            prefix = request.parameters["prefix"].replace("%", "%25" if IS_CONTROL else "%")
            fields = f"</Name><EncodingType>url</EncodingType><Prefix>{prefix}</Prefix>".encode()
            return 200, server.build_listing(request.parameters).replace(b"%", b"%25").replace(b"</Name>", fields), {}

        server.intercept_request = build_listing
        with Cluster("s3://bucket/data", *S3_OPTIONS, "--workers", "0", env=NODE_CREDENTIALS) as cluster:
            actual = fetch_value(cluster, 'SELECT sum(amount) FROM "sales_10%"')
    return [] if actual == 5 else [f"expected=5 {actual=}"]


run_check(find_violations)
