"""A coordinator does not start if the warehouse of a catalog in `--schemas` is missing (docs/tables.md, Several locations).

The catalog answers its configuration request with 404, as the REST specification has it for an unknown warehouse.
CONTROL=1 answers with status 400.
"""

from cloud_mocks import CATALOG_URL, NODE_CREDENTIALS, S3_OPTIONS, CatalogServer, build_catalog_error, fetch_value
from harness import IS_CONTROL, Cluster, create_temp_directory, run_check


def find_violations() -> list[str]:
    with create_temp_directory() as root, CatalogServer({}) as catalog:
        catalog.intercept_request = lambda _: build_catalog_error(400 if IS_CONTROL else 404, "NoSuchWarehouseException")
        options = ("--schemas", f"crm={CATALOG_URL}?namespace=db&warehouse=mistyped", "--workers", "0", *S3_OPTIONS)
        try:
            with Cluster(root, *options, env=NODE_CREDENTIALS) as cluster:
                return [f"the cluster started: {fetch_value(cluster, 'SELECT 1 FROM crm.accounts')}"]
        except RuntimeError as error:
            if "NoSuchWarehouse" not in str(error):
                raise
    return []


run_check(find_violations)
