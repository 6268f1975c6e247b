"""A coordinator does not start if a REST catalog in `--schemas` rejects its token as expired (docs/tables.md, Several locations).

The catalog answers with 419 AuthenticationTimeoutException, as the REST specification prescribes. CONTROL=1 answers with status 401.
"""

from cloud_mocks import CATALOG_URL, NODE_CREDENTIALS, S3_OPTIONS, CatalogServer, build_catalog_error, fetch_value
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check

ERROR_TYPE = "AuthenticationTimeoutException"


def find_violations() -> list[str]:
    with create_temp_directory() as root, CatalogServer({}) as catalog:
        catalog.intercept_request = lambda _: build_catalog_error(401 if IS_CONTROL else 419, ERROR_TYPE)
        options = ("--schemas", f"crm={CATALOG_URL}?namespace=db", "--workers", "0", *S3_OPTIONS)
        try:
            with Cluster(root, *options, env={**NODE_CREDENTIALS, "ICEBERG_TOKEN": "expired"}) as cluster:
                return [f"the cluster started: {fetch_value(cluster, 'SELECT 1 FROM crm.accounts')}"]
        except RuntimeError as error:
            if ERROR_TYPE not in str(error):
                raise
    return []


run_check(find_violations)
