# An error with status 200 emptied a REST catalog's schema

- **Found by.** A model that tested the clients and connectors independently.
- **Symptom.** When the listing of a namespace had status 200 and an error as its body, the schema lost all tables, and names reached a later schema of `search_path`.
- **Cause.** iceberg-core ignores unknown members, and reads a reply without `identifiers` as an empty list.
- **Fix.** `TableListDeserializer` refuses a reply that has unknown members and no `identifiers`, which counts as an outage. The specification lets an empty page omit that member, so `{}` remains an empty list.
- **Cost.** A catalog that omits `identifiers` from an empty page, and adds members of its own, cannot be listed while it sends such a page.
- **Test.** `RestCatalogClientTest.refusesReplyThatIsNoListOfTables`.
