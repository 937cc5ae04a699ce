"""Which shard owns a data directory that holds only a site that has moved from shard-0 to shard-1."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from egressgate.ledger.roster import Mirror
from egressgate.shard import identity
from egressgate.shard.records import MirrorLeaves, encode_record
from tests.support.site_log import VENDOR_KEY, SiteLogBuilder, derive_key


def build_record(log: SiteLogBuilder, shard: str | None) -> bytes:
    return encode_record(MirrorLeaves(log.ledger.chain.roster.origin, 0, 0, b"", log.leaves, shard))


@pytest.mark.parametrize(
    ("recorded_shard", "has_roster", "has_other_site", "expected_owners"),
    [
        ("shard-1", False, False, ["shard-1"]),  # A crash interrupted the refill.
        ("shard-0", True, False, ["shard-0"]),
        (None, True, False, ["shard-0", "shard-1"]),  # Both of them hold these leaves.
        (None, True, True, ["shard-0"]),
    ],
)
def test_directory_of_a_moved_site_opens_only_on_a_shard_that_can_have_written_it(
    monkeypatch: pytest.MonkeyPatch,
    recorded_shard: str | None,
    has_roster: bool,
    has_other_site: bool,
    expected_owners: list[str],
) -> None:
    log = SiteLogBuilder()
    if has_roster:
        mirror = Mirror("shard-1", derive_key("shard-1").verifier.encode(), ("https://shard-1.example",))
        log.append_roster(enrolment=replace(log.ledger.chain.enrolment, mirror=mirror).sign_note(VENDOR_KEY))
    records = [build_record(log, recorded_shard)] + [
        build_record(SiteLogBuilder("other", 1), None)
    ] * has_other_site
    monkeypatch.setattr(identity, "iterate_stored_records", lambda *_: records)

    owners = [
        shard
        for shard in ("shard-0", "shard-1", "shard-2")
        if identity.create_shard_binding(shard, VENDOR_KEY.verifier.encode()).find_foreign_owner(Path())
        is None
    ]

    assert owners == expected_owners
