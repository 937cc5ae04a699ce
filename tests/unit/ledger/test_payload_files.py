"""The ledger's rules for payload files, and its independence of releases' payloads."""

import msgspec
import pytest

from egressgate.ledger.commands import Close
from egressgate.ledger.entries import PayloadLostEntry
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.payload_file import PayloadFile, count_chunks, describe_payload
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.limits import MAX_PLAN_PAYLOAD_BYTES
from tests.support.site_log import WIDE_PLAN_TOML, SiteLogBuilder, assert_rejected


def create_wide_log(log_format=3):
    log = SiteLogBuilder()
    if log_format > 1:
        log.activate_format(log_format)
    return log.enable_releases(plan_toml=WIDE_PLAN_TOML)


@pytest.mark.parametrize("log_format", [1, 2, 3])
def test_replay_without_release_payloads_reaches_the_same_spend(log_format):
    log = create_wide_log(log_format)
    start = log.ledger.size
    log.append_night(as_files=log_format == 3)
    ledger = SiteLedger()
    ledger.apply_leaves([*log.leaves[:start], *(Leaf(leaf.entry) for leaf in log.leaves[start:])])
    assert ledger == log.ledger
    assert ledger.period.payload_size_bytes == 40_001 * 8


def test_only_the_large_release_names_a_file():
    log = create_wide_log()
    log.append_night(as_files=True)
    [payload] = log.files.values()
    assert [file for leaf in log.leaves for file in SiteLedger.list_files(leaf)] == [
        describe_payload(payload)
    ]
    assert log.leaves[-1].payload == b""


def test_file_needs_format_3_the_planned_size_and_an_empty_inline_payload():
    old_log, log = create_wide_log(2), create_wide_log()
    assert_rejected(old_log, old_log.build_release("update", as_file=True), "entry-format")
    leaf = log.build_release("update", as_file=True)
    assert_rejected(log, Leaf(leaf.entry, b"hidden"), "payload-digest")
    entry = SiteLedger.decode_entry(leaf.entry)
    assert_rejected(log, entry.build_file_leaf(describe_payload(bytes(320_008))), "charge")
    invalid_file = msgspec.structs.replace(entry.payload_file, sha256="text")
    assert_rejected(log, entry.build_file_leaf(invalid_file), "payload-digest")
    small_entry = SiteLedger.decode_entry(log.build_release("tasks").entry)
    assert_rejected(log, small_entry.build_file_leaf(describe_payload(bytes(8))), "charge")


def test_chunk_digests_of_the_largest_release_fit_an_entry():
    size_bytes = MAX_PLAN_PAYLOAD_BYTES
    file = PayloadFile(
        size_bytes=size_bytes, chunk_digests=bytes(32 * count_chunks(size_bytes)), sha256="0" * 64
    )
    entry = SiteLedger.decode_entry(create_wide_log().build_release("update").entry)
    assert SiteLedger.list_files(entry.build_file_leaf(file)) == [file]


def test_loss_names_an_earlier_entry_refunds_nothing_and_is_valid_after_closing():
    old_log, log = create_wide_log(2), create_wide_log()
    log.append_night(as_files=True)
    index, period = log.ledger.size - 1, log.ledger.period
    assert_rejected(
        old_log, PayloadLostEntry(time=log.time_seconds, generation=0, index=1).build_leaf(), "entry-format"
    )
    assert_rejected(
        log,
        PayloadLostEntry(time=log.time_seconds, generation=0, index=index + 1).build_leaf(),
        "payload-lost",
    )
    log.append_command(Close())
    log.append_loss(index)
    assert log.ledger.period == period
    assert_rejected(log, log.build_release("update", as_file=True), "closed")
