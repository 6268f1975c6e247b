# Results as Arrow and Parquet

## Problem

A data frame got its rows through the PostgreSQL protocol: the worker formats each value as text, and the client parses it into an object.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Arrow library | `arrow-vector`; `arrow-format` | `arrow-format` writes the metadata, and the buffers are copies of the engine's arrays. `arrow-vector` allocates outside the memory pool, and needs `--add-opens`. |
| Parquet library | `parquet-hadoop`; the value writers of `parquet-column` | The value writers, with their dictionary and its fallback. The file writer needs Hadoop, and one process for the whole file. |
| Who builds the file | A worker; the coordinator | Both. A chunk is a record batch, or a row group with a small footer. The coordinator adds the header, moves the offsets and writes the footer. A retry on another worker thus resumes at a chunk, and credit, spooling and hedging are unchanged. |
| Chunk boundaries | Input batches; a size | Slices of 48 kB that depend only on the rows, or a retry could not reproduce the prefix. NULL rows are zeroed for the same reason, and because a reused vector may hold another tenant's value. Parquet encodes one slice in each call, so a 4 MB row group does not hold a thread. |
| Checksum | The text of each row, as elsewhere; the bytes | The bytes. Formatting the text is the cost that these formats exist to avoid. |
| Plain `numeric` | `decimal(38,s)` with a guessed scale; double; text | Text. The schema precedes the rows, and the other two would change values. |

## Truncation

Arrow's stream readers take an end of input between two messages for the end of the stream, and a failing query stops exactly there. Sending the next message's
first four bytes in advance was the first idea, but it relies on how each reader treats a partial prefix. Withholding each message's *last* byte leaves a short body, which no reader
can decode. It delays a batch until the next one. A network can still cut at the one unlucky byte of a batch; HTTP's and PostgreSQL's framing
report that, and `arrow_file` has a footer for those who keep only the bytes.
