# Erasing deleted values from shared dictionaries

## Problem

A tenant has one dictionary for each column name, across file groups and tables. It only grew, so the values of a deleted file stayed in memory and on disk while any other row used that dictionary.
Byte copies sent whole dictionaries, which spread those values to workers that had never had the file. `regression/lost_changes/deleted_values_stay_in_dictionaries.py` showed it.

## Invariant

Every deletion is followed by a pass over all dictionaries. After it, each entry is used by a column.

| Option | Verdict |
|---|---|
| Overwrite unused entries in place | Not built. It writes far less, but a column that the pass overlooks would return wrong values. |
| A new generation of all of a unit's dictionaries | Not built. Compaction deletes files all the time and hardly any value, so all codes would be rewritten for nothing. |
| Read the codes first, and start a generation only for a dictionary with an unused entry | Chosen. An overlooked column lacks its checkpoint and is a miss. |
| Store which dictionaries a deleted file has touched | Not built. Scans add the values of small groups, which no disk tier records, so a worker that was away could not tell. A pass after each start needs no stored marks. |
| Find columns through the tables' file groups | Not built. Evicted groups and tables without a query since the start would lose their dictionaries. The index's dictionary tags find all records, and a dictionary's key now names its column and type. |
| Never export a dictionary while a pass is pending | Not built. Under compaction one is always pending, so there would be no byte copies. |
| Verify a dictionary when it is requested | Chosen. It reads the columns that the copy reads anyway. A refused dictionary is replaced by slices, which have only used entries. |

The current generation is the highest one on disk, so it needs no record of its own either.

A segment in memory is replaced by a new object that shares its other columns. Swapping the column in place would need a moment without pins, which a busy tenant may never have.

A seeded test that runs timers in random order found a gap, in one of 76 runs: a pass that preceded the deletion of an evicted group's records took their values for used. Deleting such records has to request a pass too.

## Costs that remain

- A scan adds the values of small arriving groups to the shared dictionary, where no column has their codes yet. A pass takes them for unused, and rebuilds that dictionary. This costs the tenant's partial results, at most every 5 minutes.
- While a dictionary is rebuilt, its tenant has two, and queries hash their keys. So one dictionary is rebuilt without a pause.
- Recoded columns leave obsolete records in the log. A nearly full tier therefore rewrites its sparsest file before each write, instead of dropping its oldest.
