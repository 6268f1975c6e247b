# A deleted tenant's text id stays in the heap (open)

- **Found by.** A model that tested the erasure fixes suspected it, and another confirmed it with heap dumps.
- **Symptom.** 70 s after a tenant's only file was deleted, its id was in the live heaps of the coordinator and the workers. No statement had named it.
- **Cause.** The dumps had these holders:

  | Holder | Has |
  |---|---|
  | `ManifestCodec`, at both ends of a link | The descriptors of removed files, with their paths and the tenant bounds of Iceberg manifests |
  | `DictionarySet.generations` | The key of a large tenant's dictionaries |
  | Each thread's `TransferBuffer` | The key of the last record that it has read |
  | Uncollected entries of `FooterCache`, and the JDK's path buffers | File paths |

- **Fix.** None was tried. Both ends of a link must evict the same manifests, so the first holder needs a change of the protocol, and the id would stay in the others.
- **Test.** `regression/lost_changes/deleted_tenant_id_stays_in_heap.py` is an expected failure. It shows the descriptors.
