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

## Measurements

`experiments/result-formats/time_to_pandas.py`: 5 million rows of four integers, a timestamp, a double and two strings, 344 MB as Arrow and 157 MB as Parquet. Client,
coordinator and worker share two cores of a busy machine, and both hops use TLS. pandas 2.3, ADBC 0.11; seconds, alternating, after one warm-up run.

| Path | Arrow-backed strings, as in pandas 3 | Python objects as strings |
|---|---|---|
| Arrow over HTTP | 1.89, 1.67, 1.78 | 3.55, 3.71, 3.12 |
| Arrow by `COPY` | 1.78, 1.49, 1.88 | 2.89, 3.38, 3.30 |
| Parquet over HTTP | 5.01, 2.91, 3.13 | 5.10, 4.45, 6.06 |
| ADBC, which uses binary `COPY` | 7.04, 6.29, 6.18 | 7.64, 7.20, 8.88 |
| psycopg and `read_sql` | 18.2, 16.6, 17.5 | 18.2, 21.5, 16.7 |

Arrow is 9.8 times as fast as psycopg and 3.5 times as fast as ADBC. With object strings, whose creation takes 1.7 s on every path, the factors are 5.1 and 2.2.

The encoder is a fifth of the worker's CPU time. The exchange into the final stage, which decodes dictionaries, and the TLS link take as much each, so the profile is flat. Three cores, one for each process,
would allow about 1 s. Not built: dictionary batches, which would shrink the stream but make chunks depend on each worker's dictionaries, and so break resumption.
