"""The record of the batches that clients have sent, and its comparison with the rows of a table."""

import datetime
import hashlib
import json
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

COLUMNS = "tenant_id int not null, event_time timestamptz, batch_id bigint, row_index int, payload text"
COLUMN_NAMES = ("tenant_id", "event_time", "batch_id", "row_index", "payload")
RETENTION_DAYS = 30
FIRST_EVENT_TIME = datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=RETENTION_DAYS, hours=-12)
EXPIRED_ROW_INDEX = -1
Row = tuple[int, datetime.datetime, int, int, str]


@dataclass
class Batch:
    """`outcomes` has "committed", "duplicate", "rejected" (no rows) or "unknown" (all or none) for each request."""

    batch_id: int
    row_count: int
    has_key: bool
    outcomes: list[str] = field(default_factory=list)
    uses_copy: bool = False  # A key identifies its format too, so each retry uses the first request's protocol.

    def is_acknowledged(self) -> bool:
        return "committed" in self.outcomes or "duplicate" in self.outcomes

    def is_csv(self) -> bool:
        return self.uses_copy or self.batch_id % 2 == 0

    def build_rows(self) -> list[Row]:
        rows = []
        for row_index in range(self.row_count):
            digest = hashlib.md5(f"{self.batch_id}/{row_index}".encode()).digest()
            event_time = FIRST_EVENT_TIME + datetime.timedelta(seconds=int.from_bytes(digest[1:3]))
            rows.append((64 // (1 + digest[0] % 64), event_time, self.batch_id, row_index, digest.hex()))
        return rows

    def build_sent_rows(self) -> list[Row]:
        """Some batches have a further row, which the retention may remove at any time."""
        expired_row = (1, FIRST_EVENT_TIME - datetime.timedelta(days=3), self.batch_id, EXPIRED_ROW_INDEX, "expired")
        return self.build_rows() + ([expired_row] if self.batch_id % 23 == 0 else [])

    def format_content(self) -> bytes:
        """Returns the body of each request."""
        if self.is_csv():
            return "".join(",".join(map(str, row)) + "\n" for row in [COLUMN_NAMES, *self.build_sent_rows()]).encode()
        return "".join(json.dumps(dict(zip(COLUMN_NAMES, row)), default=str) + "\n" for row in self.build_sent_rows()).encode()


def check_outcomes(batches: Iterable[Batch]) -> list[str]:
    return [f"{batch} has contradictory replies" for batch in batches
            if batch.outcomes.count("committed") > 1
            or ("duplicate" in batch.outcomes and not {"committed", "unknown"} & set(batch.outcomes))]


def check_rows(batches: Iterable[Batch], rows: Iterable[Row]) -> list[str]:
    """An acknowledged batch must be there once, a rejected one not at all, and any other one once or not at all."""
    rows_by_batch: dict[int, Counter[Row]] = defaultdict(Counter)
    for row in rows:
        rows_by_batch[row[2]][row] += 1
    violations = []
    for batch in batches:
        actual = rows_by_batch.pop(batch.batch_id, Counter())
        if not actual and not batch.is_acknowledged():
            continue
        expected = Counter(batch.build_rows() if set(batch.outcomes) != {"rejected"} else [])
        if expected:
            actual -= Counter(batch.build_sent_rows()[batch.row_count:])
        if actual != expected:
            violations.append(f"{batch}: missing_row_count={(expected - actual).total()} extra_row_count={(actual - expected).total()}")
    return violations + [f"no client sent batch_id={batch_id}" for batch_id in rows_by_batch]


def check_seeded_errors(batches: list[Batch], rows: list[Row]) -> list[str]:
    """Returns the corruptions of the correct `rows` that `check_rows` misses."""
    batch = next(batch for batch in batches if batch.is_acknowledged() and batch.row_count > 1)
    own_rows = [row for row in rows if row[2] == batch.batch_id and row[3] != EXPIRED_ROW_INDEX]
    rejected = Batch(batch.batch_id, batch.row_count, True, ["rejected"])
    unknown = Batch(batch.batch_id, batch.row_count, True, ["unknown"])
    cases = {"lost row": (batch, own_rows[1:]), "lost batch": (batch, []), "duplicated row": (batch, own_rows + own_rows[:1]),
             "duplicated batch": (batch, own_rows * 2), "changed value": (batch, [(*own_rows[0][:4], ""), *own_rows[1:]]),
             "rejected batch": (rejected, own_rows), "partial batch": (unknown, own_rows[1:])}
    return [f"the checker misses a seeded {name}" for name, (seeded, seeded_rows) in cases.items() if not check_rows([seeded], seeded_rows)]
