"""Usage: copy_with_python.py WRITER OUTPUT_DIRECTORY FILE... Writes the rows of each file with that library."""

import importlib
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

ROW_GROUP_ROWS = 20480
writer_name, output_directory, *input_paths = sys.argv[1:]
library = importlib.import_module(writer_name)
Path(output_directory).mkdir(parents=True, exist_ok=True)
for input_path in input_paths:
    output_path = str(Path(output_directory) / Path(input_path).name)
    table = pa.Table.from_batches(pq.read_table(input_path).to_batches(3000))
    if writer_name == "pyarrow":
        pq.write_table(table, output_path, row_group_size=ROW_GROUP_ROWS, data_page_size=8192)
    elif writer_name == "polars":
        library.from_arrow(table).write_parquet(output_path, row_group_size=ROW_GROUP_ROWS, data_page_size=8192)
    elif writer_name == "datafusion":
        library.SessionContext().read_parquet(input_path).write_parquet(output_path, "snappy")
    elif writer_name == "fastparquet":
        names = [field.name for field in table.schema if pa.types.is_string(field.type) or pa.types.is_integer(field.type)
                 or pa.types.is_timestamp(field.type) or pa.types.is_boolean(field.type)]
        frame = table.select(names).to_pandas().convert_dtypes()
        frame = frame.astype(dict.fromkeys(frame.select_dtypes("string"), object))
        library.write(output_path, frame, ROW_GROUP_ROWS, stats=True)
