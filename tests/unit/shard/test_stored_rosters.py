"""The stored formats of rosters that precede their entries."""

import base64
import json
from pathlib import Path

from egressgate.modellog.site_rosters import _decode_links
from egressgate.shard.records import DropRosters, decode_record
from egressgate.shard.snapshot import Snapshot

FIXTURE_FILE = Path(__file__).parents[2] / "fixtures/rosters-1-records.json"


def test_stored_records_and_settings_decode_to_the_same_chain() -> None:
    values = {name: base64.b64decode(text) for name, text in json.loads(FIXTURE_FILE.read_text()).items()}
    record = decode_record(values["rosters/1"])
    chain = Snapshot(record.key).extend_chain(record)
    assert decode_record(values["drop-rosters/1"]) == DropRosters(
        record.key, bytes.fromhex(chain.head_sha256)
    )
    first_notes = _decode_links(values["site-rosters/1 from 0"], "")
    assert first_notes + _decode_links(values["site-rosters/1 from 1"], first_notes[-1]) == chain.notes
