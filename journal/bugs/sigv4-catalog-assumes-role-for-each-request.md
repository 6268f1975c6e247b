# Each request to a SigV4 catalog assumed the role again

**Found by.** A model that tested Iceberg catalogs independently.

**Symptom.** With a web identity, each catalog request called STS and left a socket open. An outage of STS expired all tables.

**Cause.** iceberg-aws creates a credentials provider for each call, and each had an empty cache and its own STS client.

**Fix.** All of them delegate to one provider of the node.

**Cost.** None known; not measured.

**Test.** `regression/errors/sigv4_catalog_assumes_role_for_each_request.py`
