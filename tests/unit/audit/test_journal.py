"""Reconciliation of the send journals with the log."""

import msgspec
import pytest

from egressgate.api.shard import MirrorRequest
from egressgate.api.witness import AddRoster, LogQuery
from egressgate.ledger.roster import Witness
from egressgate.tlog.keys import KeyType
from tests.support.audit_site import GATE_URLS, SHARD_URL, WITNESS_URLS, list_checks
from tests.support.site_log import derive_key


def test_never_sent_differs_from_sent_without_a_receipt(site):
    site.log_night()
    site.journal_delivery()
    site.log_night()
    deliveries = [row.delivery for row in site.run_audit().releases]
    assert deliveries == ["delivered"] * 4 + ["sent"] * 2 + ["not-sent"] * 2


def test_never_sent_is_not_claimed_while_a_journal_is_unread(site):
    site.log_night()
    site.stopped_urls = {GATE_URLS[2]}
    report = site.run_audit()
    assert (report.releases[-1].delivery, list_checks(report.warnings)) == (
        "no-receipt",
        ["journal-unavailable"],
    )


def test_protocol_traffic_is_justified_and_counted_once(site):
    notes = site.log.ledger.roster_notes
    encode = msgspec.msgpack.encode
    site.journal_request(WITNESS_URLS[0] + "/v1/add-roster", encode(AddRoster(roster_notes=notes)))
    site.journal_request(WITNESS_URLS[1] + "/v1/report", encode(LogQuery(origin=site.origin)))
    site.journal_request(
        SHARD_URL + "/v1/mirror-head", encode(MirrorRequest(roster_notes=notes, generation=0))
    )
    site.journal_request(
        WITNESS_URLS[2] + "/add-checkpoint", b"x", tree_size=7, root=site.log.tree.compute_root(7)
    )
    site.run_audit()
    report = site.run_audit()
    assert (report.state, report.warnings, report.journalled_request_count) == ("ok", [], 6)
    assert report.journalled_size_bytes == sum(record.size_bytes for record in site.journals[0])


UNJUSTIFIED_SENDS = {
    "destination": lambda site: site.journal_request("https://elsewhere.example/v1/deliver", b"rows"),
    "path": lambda site: site.journal_request(SHARD_URL + "/v1/upload", b"rows"),
    "fixed body": lambda site: site.journal_request(SHARD_URL + "/v1/mirror-head", b"rows"),
    "large page request": lambda site: site.journal_request(SHARD_URL + "/v1/mirror", bytes(10_000)),
    "no range": lambda site: site.journal_request(SHARD_URL + "/v1/deliver", b"rows"),
    "other bytes": lambda site: site.journal_delivery(sha256=bytes(32)),
    "larger when deflated": lambda site: site.journal_delivery(wire_size_bytes=10**6),
    "other size": lambda site: site.journal_delivery(tree_size=99),
    "other epoch": lambda site: site.journal_delivery(epoch=5, sha256=bytes(32)),
    "unwitnessed": lambda site: site.journal_delivery(checkpoint=site.log.sign_checkpoint(witness_times=[])),
    "other tree": lambda site: site.journal_request(
        WITNESS_URLS[0] + "/add-checkpoint", b"x", tree_size=7, root=bytes(32)
    ),
}


@pytest.mark.parametrize("name", UNJUSTIFIED_SENDS)
def test_send_that_the_log_does_not_justify_is_a_permanent_violation(site, name):
    UNJUSTIFIED_SENDS[name](site)
    assert list_checks(site.run_audit().violations) == ["unjustified-send"]
    site.journals[0].pop()
    assert list_checks(site.run_audit().violations) == ["unjustified-send"]


def test_send_beyond_the_witnessed_log_is_checked_when_the_log_reaches_it(site):
    site.journal_request(WITNESS_URLS[0] + "/add-checkpoint", b"x", tree_size=10, root=bytes(32))
    assert site.run_audit().state == "ok"
    assert list_checks(site.run_nights().run_audit().violations) == ["unjustified-send"]


def test_send_under_a_roster_that_is_not_witnessed_yet_is_justified(site):
    key = derive_key("new-witness", KeyType.COSIGNATURE).verifier.encode()
    witnesses = (*site.log.ledger.chain.roster.witnesses[:3], Witness(key, "https://new.example", "customer"))
    site.log.append_roster(witnesses=witnesses)
    body = msgspec.msgpack.encode(AddRoster(roster_notes=site.log.ledger.roster_notes))
    site.journal_request("https://new.example/v1/add-roster", body)
    assert site.run_audit().state == "ok"


@pytest.mark.parametrize("damage", ["lost record", "old disk", "new disk"])
def test_gap_in_a_journal_is_a_warning(site, damage):
    site.run_audit()
    site.run_nights(2).log_night()
    if damage == "lost record":
        del site.journals[0][2]
    elif damage == "old disk":
        del site.journals[0][1:]
    else:
        site.journal_id, site.journals[0] = "second", []
    report = site.run_audit()
    assert (report.ok, list_checks(report.warnings)) == (True, ["journal-gap"])
    assert report.releases[-1].delivery == "no-receipt"
    site.log_night()
    assert site.run_audit().releases[-1].delivery == "not-sent"
