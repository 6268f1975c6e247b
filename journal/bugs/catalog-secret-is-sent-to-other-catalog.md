# One catalog's secret was sent to another

**Found by.** A model that tested Iceberg catalogs independently.

**Symptom.** A SigV4 catalog of `--schemas` received the `ICEBERG_CREDENTIAL` or `ICEBERG_TOKEN` of the catalog of `--data`.

**Cause.** Both variables were added to the properties of every catalog, and iceberg-aws wraps OAuth in SigV4 by default.

**Fix.** They are added only for a catalog that uses OAuth and has no secret of its own. Beside SigV4, OAuth must be requested.

**Cost.** A catalog with both SigV4 and OAuth must request OAuth.

**Test.** `RestCatalogClientTest.addsSecretsOnlyForCatalogThatUsesThem`
