"""Publishes `outcomes.jsonl` in both formats of a part. The arguments are a directory and a window."""

import datetime
import json
import sys
from pathlib import Path

import pyarrow as pa

from egressgate.releaser import OutcomeWriter

if __name__ == "__main__":
    rows = [json.loads(line) for line in Path("outcomes.jsonl").read_text().splitlines()]
    writer = OutcomeWriter(sys.argv[1], datetime.date.fromisoformat(sys.argv[2]))
    writer.write_rows(rows[::2])
    writer.write_table(pa.Table.from_pylist(rows[1::2]))
    writer.mark_complete()
