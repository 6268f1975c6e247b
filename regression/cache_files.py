"""Finds the rows of a table in the disk tiers of a local cluster."""

import hashlib
import random
from pathlib import Path

import pyarrow as pa

MARKER = "deleted-customer-"
TOKEN_BYTES, DIGEST_BYTES = 64, 32
# Reads both columns of create_unique_columns.
LOAD_QUERY = "SELECT max(length(token)), max(digest) FROM events WHERE tenant_id = 1"


def create_unique_columns(row_count: int) -> dict[str, pa.Array]:
    """Returns `token`, which random bytes keep uncompressed so that it shows MARKER, and `digest`, a text that is stored compressed."""
    generator = random.Random(1)
    return {"token": pa.array(MARKER.encode() + generator.randbytes(TOKEN_BYTES) for _ in range(row_count)),
            "digest": pa.array(hashlib.sha256(b"%d" % index).hexdigest() for index in range(row_count))}


def read_cache_files(state_directory: Path) -> bytes:
    """Returns all files below the `cache` directories of the nodes."""
    while True:
        try:
            return b"".join(path.read_bytes() for path in state_directory.glob("*/cache/**/*") if path.is_file())
        except FileNotFoundError:
            continue  # Its records may have moved to a file that was read before.


def has_unique_columns(state_directory: Path, row_count: int) -> bool:
    content = read_cache_files(state_directory)
    return content.count(MARKER.encode()) >= row_count and count_nonzero_bytes(content) >= row_count * (len(MARKER) + TOKEN_BYTES + DIGEST_BYTES)


def list_remains(state_directory: Path, max_nonzero_bytes: int = 16_384) -> list[str]:
    """Describes what the disk tiers still have of deleted rows. The default bound is for the headers of erased records."""
    content = read_cache_files(state_directory)
    marker_count, nonzero_bytes = content.count(MARKER.encode()), count_nonzero_bytes(content)
    if marker_count == 0 and nonzero_bytes <= max_nonzero_bytes:
        return []
    return [f"deleted rows are on disk: {marker_count=} (expected 0), {nonzero_bytes=} (expected at most {max_nonzero_bytes})"]


def count_nonzero_bytes(content: bytes) -> int:
    return len(content) - content.count(0)
