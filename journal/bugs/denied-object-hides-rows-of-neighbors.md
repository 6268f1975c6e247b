# A denied object hid the rows of readable files

- **Found by.** A model that tested the clients and connectors independently. No release had this.
- **Symptom.** Files below `day=2025-01-10/` also stored a timestamp `day`. While another object was denied, `day >= '2025-01-10 12:00'` counted 0 of 12 rows, and after a deletion also later.
- **Cause.** Without footers, workers and coordinators described each file by its directories, although a stored column prevails.
- **Fix.** When a coordinator reads a footer, it notes the keys that the file stores with other values than its directory's. The part's descriptor carries them, and those keys exclude nothing.
- **Same kind.** A file whose footer was never read was excluded by its directories too. It no longer is by a key that any readable file of the table overrides. That was found by reading, and has no test.
- **Cost.** In such a table an unreadable file fails more queries.
- **Test.** `regression/wrong_answers/denied_object_hides_rows_of_neighbors.py`.
