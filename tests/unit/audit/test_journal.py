"""Reconciliation of the send journals with the log."""

import asyncio
import copy
from contextlib import closing

import msgspec
import pytest

from egressgate.api.shard import MirrorReadRequest, MirrorRequest
from egressgate.api.witness import AddRoster, LogQuery
from egressgate.audit.checks.send_journal import MAX_UNVERIFIABLE_COUNT
from egressgate.audit.store import AuditStore
from egressgate.errors import UnavailableError
from egressgate.ledger.roster import Witness
from egressgate.tlog.keys import KeyType
from tests.support.audit_site import GATE_URLS, SHARD_URL, TIMEOUT_SECONDS, WITNESS_URLS, list_checks
from tests.support.site_log import derive_key


def test_release_without_a_receipt_is_sent_only_if_a_journal_has_its_delivery(site):
    site.run_audit()
    site.log_night()
    site.journal_delivery()
    site.log_night()
    deliveries = [row.delivery for row in site.run_audit().releases]
    assert deliveries == ["delivered"] * 4 + ["sent"] * 2 + ["no-receipt"] * 2


def test_never_sent_is_not_claimed_after_a_memory_snapshot_is_restored(site):
    site.run_audit()
    site.log_night()
    snapshot = copy.deepcopy(site.journals)
    site.journal_delivery()
    site.journals[:] = snapshot
    assert site.run_audit().releases[-1].delivery == "no-receipt"


def test_unread_journal_is_a_warning(site):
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


def store_legacy_violation(site, url, reason):
    """Store a violation for the last record of replica 0, in the state that version 0.3.0 wrote."""
    record, count = site.journals[0][-1], len(site.journals[0])
    detail = f"record {record.sequence}, {record.size_bytes} bytes to {url}: {reason}"
    state = {"journal_id": site.journal_id, "offset": count, "next_sequence": count, "request_count": count}
    state |= {"sent_ranges": [(0, 0, 8)], "violations": [{"check": "unjustified-send", "detail": detail}]}
    with closing(AuditStore(site.config.state_directory, site.trust)) as store:
        store.swap_journal_state(0, None, msgspec.msgpack.encode(state))


def move_last_witness(site, url):
    *others, last = site.log.ledger.chain.roster.witnesses
    site.log.append_roster(witnesses=(*others, msgspec.structs.replace(last, url=url)))
    site.log.append_handover()
    site.routers[url] = site.routers[last.url]
    site.publish_checkpoint()


def test_trailing_slash_of_an_approved_url_is_justified(site):
    move_last_witness(site, "https://new.example/")
    url = "https://new.example//add-checkpoint"
    site.journal_request(url, b"x", tree_size=7, root=site.log.tree.compute_root(7), signed_tree=b"")
    report = site.run_audit()
    assert (report.state, report.warnings, report.journalled_request_count) == ("ok", [], 3)


def remove_evidence(site):
    """Make the journal of replica 0 one that version 0.3.0 wrote."""
    site.journals[0] = [
        msgspec.structs.replace(record, roster_note=None, signed_tree=b"") for record in site.journals[0]
    ]


def acknowledge_gaps(site, key=None):
    with site.open_auditor() as auditor:
        asyncio.run(auditor.cross_check(TIMEOUT_SECONDS))
        auditor.acknowledge_gaps("restore", lambda items, _: [items[0].sign_note(key or site.log.owner_key)])


def assert_unverifiable_until_acknowledged(site):
    for _ in range(2):
        report = site.run_audit()
        assert report.verdict == "incomplete" and "unverifiable-send" in list_checks(report.warnings)
        acknowledge_gaps(site, site.log.auditor_key)
    acknowledge_gaps(site)
    report = site.run_audit()
    assert (report.verdict, report.warnings) == ("proven", [])
    assert "unverifiable-send" in list_checks(report.acknowledged)


@pytest.mark.parametrize("is_record_lost", [False, True])
def test_upgrade_keeps_a_violation_with_a_valid_body_or_size(site, is_record_lost):
    url = "https://new.example"  # The owner has signed no roster with this URL yet.
    body = msgspec.msgpack.encode(AddRoster(roster_notes=site.log.ledger.roster_notes))
    site.journal_request(f"{url}/v1/add-roster", bytes(len(body)) if is_record_lost else body)
    store_legacy_violation(site, site.journals[0][-1].url, "no roster approves this destination")
    if is_record_lost:
        site.journals[0].pop()
    move_last_witness(site, url)
    acknowledge_gaps(site)
    assert site.run_audit().state == "violation"


def test_new_state_directory_checks_a_stored_violation_again(site, tmp_path):
    journal_checkpoint(site, url := "https://new.example", signed_tree=b"")
    store_legacy_violation(site, site.journals[0][-1].url, "no roster approves this destination")
    move_last_witness(site, url)
    assert site.run_audit().state == "violation"
    site.config = msgspec.structs.replace(site.config, state_directory=tmp_path / "new-state")
    assert site.run_audit().state == "ok"


def test_unwitnessed_checkpoint_that_a_restore_lost_is_only_a_gap(site):
    backup = copy.deepcopy(site.log)
    site.log.append_roster()
    journal_signed_checkpoint(site)
    site.run_audit()
    site.log = backup
    site.journals[0].pop()
    site.log_night()
    for report in (site.run_audit(), site.run_audit()):
        assert (report.state, list_checks(report.warnings)) == ("ok", ["journal-gap"])


@pytest.mark.parametrize(
    ("name", "reason", "is_record_kept"),
    [
        ("destination", "no roster approves this destination", True),
        ("destination", "no roster approves this destination", False),
        ("other tree", "its tree of size 7 is not in the log", True),
    ],
)
def test_true_violation_survives_the_upgrade(site, name, reason, is_record_kept):
    UNJUSTIFIED_SENDS[name](site)
    store_legacy_violation(site, site.journals[0][-1].url, reason)
    if not is_record_kept:
        site.journals[0].pop()
    assert [finding.check for finding in site.run_audit().violations] == ["unjustified-send"]


@pytest.mark.parametrize(("halt_reason", "epoch"), [("restored", None), (None, 1)])
def test_read_under_an_archived_chain_is_justified_once_the_log_has_that_chain(site, halt_reason, epoch):
    site.halt_reason = halt_reason
    site.journal_request(
        "https://new.example/v1/report", msgspec.msgpack.encode(LogQuery(origin=site.origin)), epoch=epoch
    )
    assert site.run_audit().state == "lagging"
    site.halt_reason = None
    move_last_witness(site, "https://new.example")
    report = site.run_audit()
    assert (report.state, report.warnings, report.journalled_request_count) == ("ok", [], 3)


@pytest.mark.parametrize("has_shrunk", [False, True])
def test_requests_that_reuse_lost_sequence_numbers_are_counted(site, has_shrunk):
    site.run_audit()
    if has_shrunk:
        site.journals[0].clear()
    site.log_night()
    site.journal_delivery(sequence=0)
    report = site.run_audit()
    assert (report.journalled_request_count, list_checks(report.warnings)) == (3, ["journal-gap"])


def test_stored_violation_is_reported_without_any_request(site):
    UNJUSTIFIED_SENDS["destination"](site)
    site.run_audit()
    with site.open_auditor() as auditor:
        assert list_checks(auditor.build_report().violations) == ["unjustified-send"]


@pytest.mark.parametrize("urls", [GATE_URLS[:2], (*GATE_URLS[:2], GATE_URLS[0])])
def test_replica_that_gate_urls_omits_keeps_its_violation_and_counts_as_unread(site, urls):
    site.journals.reverse()
    UNJUSTIFIED_SENDS["destination"](site)
    site.journals.reverse()
    site.run_audit()
    site.config = msgspec.structs.replace(site.config, gate_urls=urls)
    report = site.run_audit()
    assert list_checks(report.violations + report.warnings) == ["journal-unavailable", "unjustified-send"]


@pytest.mark.parametrize("member_id", [0, 1])
def test_true_violation_survives_an_upgrade_while_a_replica_is_down(site, member_id):
    UNJUSTIFIED_SENDS["other tree"](site)
    store_legacy_violation(site, site.journals[0][-1].url, "its tree of size 7 is not in the log")
    for site.stopped_urls in ({GATE_URLS[member_id]}, {GATE_URLS[member_id]}, set()):
        report = site.run_audit()
        assert ([each.check for each in report.violations], report.journalled_request_count) == (
            ["unjustified-send"],
            None if site.stopped_urls else 3,
        )


def test_checkpoint_outside_the_log_is_a_violation_while_another_replica_is_down(site):
    UNJUSTIFIED_SENDS["other tree"](site)
    for site.stopped_urls in ({GATE_URLS[1]}, set()):
        assert list_checks(site.run_audit().violations) == ["unjustified-send"]


@pytest.mark.parametrize(
    ("url", "state"), [("https://new.example", "ok"), ("https://b.example", "violation")]
)
def test_read_under_a_later_epoch_is_undecided_until_the_log_has_that_epoch(site, url, state):
    body = msgspec.msgpack.encode(LogQuery(origin=site.origin))
    site.journal_request("https://new.example/v1/report", body, epoch=1)
    for report in (site.run_audit(), site.run_audit()):
        assert (report.state, list_checks(report.warnings)) == ("lagging", ["undecided-send"])
    move_last_witness(site, url)
    assert site.run_audit().state == state


@pytest.mark.parametrize(
    ("url", "state"), [("https://new.example", "ok"), ("https://other.example", "violation")]
)
def test_checkpoint_under_a_later_epoch_is_undecided_until_the_log_has_that_epoch(site, url, state):
    journal_checkpoint(site, "https://new.example", epoch=1)
    assert site.run_audit().state == "lagging"
    move_last_witness(site, url)
    assert site.run_audit().state == state


def journal_checkpoint(site, url, **fields):
    head = site.log.ledger.build_checkpoint()
    site.journal_request(f"{url}/add-checkpoint", b"x", tree_size=head.size, root=head.root, **fields)


@pytest.mark.parametrize("has_earlier_audit", [False, True])
@pytest.mark.parametrize("evidence", ["majority", "minority", "other tree", "malformed"])
def test_lost_checkpoint_beside_intact_journals_needs_a_replica_majority(site, evidence, has_earlier_audit):
    backup = copy.deepcopy(site.log)
    site.log.append_roster()
    note = {
        "majority": site.log.sign_checkpoint(witness_times=[]),
        "minority": site.log.sign_checkpoint(replica_times=[site.log.time_seconds], witness_times=[]),
        "other tree": backup.sign_checkpoint(),
        "malformed": b"\xff",
    }[evidence]
    journal_checkpoint(site, WITNESS_URLS[0], signed_tree=note)
    if has_earlier_audit:
        site.run_audit()
    journal_checkpoint(site, WITNESS_URLS[1])
    site.log = backup
    site.log_night()
    expected_check = "journal-gap" if evidence == "majority" else "unjustified-send"
    for report in (site.run_audit(), site.run_audit()):
        assert list_checks(report.violations + report.warnings) == [expected_check]


def test_lost_checkpoint_in_an_intact_journal_of_0_3_0_is_no_violation(site):
    backup = copy.deepcopy(site.log)
    site.log.append_roster()
    journal_checkpoint(site, WITNESS_URLS[0])
    remove_evidence(site)
    site.log = backup
    site.log_night()
    assert_unverifiable_until_acknowledged(site)


@pytest.mark.parametrize(("is_sent_again", "state"), [(False, "ok"), (True, "violation")])
def test_checkpoint_stays_approved_after_a_restore_loses_its_roster(site, is_sent_again, state):
    backup, url = copy.deepcopy(site.log), "https://new.example"
    *others, last = site.log.ledger.chain.roster.witnesses
    site.log.append_roster(witnesses=(*others, msgspec.structs.replace(last, url=url)))
    journal_checkpoint(site, url, signed_tree=site.log.sign_checkpoint(witness_times=[]))
    assert site.run_audit().state == "ok"
    site.log = backup
    site.journals[0].pop()
    assert site.run_audit().state == "ok"
    if is_sent_again:
        site.journal_request(f"{url}/add-checkpoint", b"y", tree_size=7, root=site.log.tree.compute_root(7))
    site.log_night()
    assert site.run_audit().state == state


def journal_lost_roster(site, url, *, is_forged=False):
    """Journal the requests of a change to the witness at `url`, and restore the earlier log."""
    backup = copy.deepcopy(site.log)
    *others, last = site.log.ledger.chain.roster.witnesses
    site.log.append_roster(witnesses=(*others, msgspec.structs.replace(last, url=url)))
    chain, encode = site.log.ledger.chain, msgspec.msgpack.encode
    note = chain.roster.sign_note(site.log.log_key) if is_forged else chain.notes[-1]
    journal_checkpoint(site, url, roster_note=note, signed_tree=site.log.sign_checkpoint(witness_times=[]))
    site.journal_request(f"{url}/v1/add-roster", encode(AddRoster(roster_notes=chain.notes)))
    site.journal_request(f"{url}/v1/report", encode(LogQuery(origin=site.origin)), epoch=1)
    site.log = backup


@pytest.mark.parametrize("is_journal_restored", [False, True])
def test_lost_roster_that_no_audit_could_read_is_no_violation(site, is_journal_restored):
    def fail_policy_request(url: str, path: str) -> None:
        if path == "/v1/policy":
            raise UnavailableError("no leader")

    record_count = len(site.journals[0])
    journal_lost_roster(site, "https://new.example")
    if is_journal_restored:
        site.before_request = fail_policy_request
        site.run_audit()
        site.before_request = lambda url, path: None
        del site.journals[0][record_count:]
    assert site.run_audit().state == "ok"
    site.log_night()
    move_last_witness(site, "https://other.example")
    report = site.run_audit()
    assert (report.state, list_checks(report.warnings)) == ("ok", ["journal-gap"])


def test_lost_roster_in_a_journal_of_0_3_0_is_no_violation(site):
    journal_lost_roster(site, "https://new.example")
    remove_evidence(site)
    assert_unverifiable_until_acknowledged(site)


def test_roster_whose_previous_link_is_lost_too_is_unverifiable(site):
    backup = copy.deepcopy(site.log)
    site.log.append_roster()
    site.log.append_handover()
    journal_lost_roster(site, "https://new.example")
    site.log = backup
    assert_unverifiable_until_acknowledged(site)


def test_read_under_a_lost_roster_in_a_journal_of_0_3_0_is_decided(site):
    notes = (*site.log.ledger.roster_notes, site.log.sign_roster())
    body = msgspec.msgpack.encode(MirrorReadRequest(roster_notes=notes, generation=0, start=0))
    site.journal_request(f"{SHARD_URL}/v1/mirror", body, epoch=1)
    remove_evidence(site)
    assert "undecided-send" not in list_checks(site.run_audit().warnings)
    assert_unverifiable_until_acknowledged(site)


@pytest.mark.parametrize("name", UNJUSTIFIED_SENDS)
def test_record_without_evidence_is_unverifiable_only_if_a_restore_can_explain_it(site, name):
    UNJUSTIFIED_SENDS[name](site)
    remove_evidence(site)
    if name in ("destination", "fixed body", "large page request", "other epoch", "other tree"):
        assert_unverifiable_until_acknowledged(site)
    else:
        assert list_checks(site.run_audit().violations) == ["unjustified-send"]


@pytest.mark.parametrize("record_count", [1, MAX_UNVERIFIABLE_COUNT + 1])
def test_acknowledgement_covers_no_later_unverifiable_record(site, record_count):
    for count in (record_count, 1):
        for index in range(count):
            site.journal_request(f"{SHARD_URL}/v1/mirror-head", b"%d" % index, signed_tree=b"")
        assert_unverifiable_until_acknowledged(site)


@pytest.mark.parametrize("name", UNJUSTIFIED_SENDS)
def test_records_of_0_3_0_excuse_no_request_after_the_upgrade(site, name):
    remove_evidence(site)
    journal_signed_checkpoint(site)
    UNJUSTIFIED_SENDS[name](site)
    assert list_checks(site.run_audit().violations) == ["unjustified-send"]


def test_journalled_roster_without_the_owners_signature_approves_nothing(site):
    journal_lost_roster(site, "https://new.example", is_forged=True)
    report = site.run_audit()
    assert [each.check for each in report.violations] == ["unjustified-send"] * 2
    assert list_checks(report.warnings) == ["undecided-send"]


@pytest.mark.parametrize("name", UNJUSTIFIED_SENDS)
def test_lost_roster_justifies_no_other_request(site, name):
    journal_lost_roster(site, "https://new.example")
    UNJUSTIFIED_SENDS[name](site)
    assert [each.check for each in site.run_audit().violations] == ["unjustified-send"]


def test_lost_roster_justifies_no_request_after_the_restore(site):
    journal_lost_roster(site, "https://new.example")
    journal_checkpoint(site, "https://new.example", roster_note=site.log.ledger.roster_notes[-1])
    assert [each.check for each in site.run_audit().violations] == ["unjustified-send"]


@pytest.mark.parametrize(("changes", "state"), [({}, "ok"), ({"sha256": bytes(32)}, "violation")])
def test_delivery_beyond_the_copy_is_checked_under_its_lost_roster(site, changes, state):
    earlier_view = site.gate[0]
    site.log_night()
    backup = copy.deepcopy(site.log)
    site.log.append_roster()
    site.gate[0].roster_notes = notes = site.log.ledger.roster_notes
    site.journal_delivery(roster_note=notes[-1], **changes)
    site.log = backup
    journal_checkpoint(site, WITNESS_URLS[0], roster_note=notes[0])
    site.gate[0], site.witnesses = earlier_view, [earlier_view] * len(WITNESS_URLS)
    assert site.run_audit().state == "ok"
    site.publish_checkpoint()
    assert site.run_audit().state == state


def test_destination_of_a_committed_roster_is_no_gap(site):
    *others, last = site.log.ledger.chain.roster.witnesses
    site.log.append_roster(witnesses=(*others, msgspec.structs.replace(last, url="https://new.example")))
    journal_checkpoint(site, "https://new.example", roster_note=site.log.ledger.roster_notes[-1])
    assert site.run_audit().warnings == site.run_audit().warnings == []


def test_acknowledgement_covers_only_the_destinations_that_it_names(site):
    for url in ("https://new.example", "https://other.example"):
        journal_lost_roster(site, url)
        with site.open_auditor() as auditor:
            assert url in asyncio.run(auditor.run_audit(TIMEOUT_SECONDS)).warnings[0].detail
            auditor.acknowledge_gaps("restore", lambda items, _: [items[0].sign_note(site.log.owner_key)])
        assert site.run_audit().warnings == []


def test_gap_names_the_destinations_that_only_a_lost_roster_approves(site):
    journal_lost_roster(site, "https://new.example")
    site.log_night()
    for report in (site.run_audit(), site.run_audit()):
        assert report.warnings[0].detail.endswith("approves its requests to https://new.example")
    move_last_witness(site, "https://new.example")
    assert "new.example" not in site.run_audit().warnings[0].detail


@pytest.mark.parametrize("has_successor", [False, True])
def test_destination_of_a_lost_roster_is_named_if_the_log_is_shorter_or_has_ended(site, has_successor):
    journal_lost_roster(site, "https://new.example")
    if has_successor:
        site.log_night()
        site.start_successor()
    assert any("https://new.example" in warning.detail for warning in site.run_audit().warnings)


@pytest.mark.parametrize("has_earlier_audit", [False, True])
@pytest.mark.parametrize(("is_after_rotation", "state"), [(False, "ok"), (True, "violation")])
def test_retired_owner_key_approves_no_later_request(site, is_after_rotation, state, has_earlier_audit):
    url, key = "https://new.example", derive_key("new-owner")
    *others, last = site.log.ledger.chain.roster.witnesses
    note = site.log.sign_roster(witnesses=(*others, msgspec.structs.replace(last, url=url)))
    if not is_after_rotation:
        journal_checkpoint(site, url, roster_note=note)
    site.log.append_roster(owner_key=key.verifier.encode())
    journal_checkpoint(site, WITNESS_URLS[0], roster_note=site.log.ledger.roster_notes[-1])
    if has_earlier_audit:
        site.run_audit()
    site.log.append_handover()
    site.publish_checkpoint()
    if is_after_rotation:
        journal_checkpoint(site, url, roster_note=note)
    assert site.run_audit().state == state


def test_retired_owner_key_approves_no_request_in_a_journal_that_lacks_the_rotation(site):
    url = "https://new.example"
    *others, last = site.log.ledger.chain.roster.witnesses
    note = site.log.sign_roster(witnesses=(*others, msgspec.structs.replace(last, url=url)))
    site.log.append_roster(owner_key=derive_key("new-owner").verifier.encode())
    site.log.append_handover()
    site.publish_checkpoint()
    site.run_audit()
    journal_checkpoint(site, url, roster_note=note, time=site.log.time_seconds + 1)
    assert list_checks(site.run_audit().violations) == ["unjustified-send"]


@pytest.mark.parametrize("cause", ["read", "earlier time", "same second", "first audit"])
def test_request_under_a_retired_key_that_a_restore_may_explain_is_named(site, cause):
    url, earlier_time = "https://new.example", site.log.time_seconds - 1
    *others, last = site.log.ledger.chain.roster.witnesses
    note = site.log.sign_roster(witnesses=(*others, msgspec.structs.replace(last, url=url)))
    site.log.append_roster(owner_key=derive_key("new-owner").verifier.encode())
    site.log.append_handover()
    site.publish_checkpoint()
    if cause != "first audit":
        site.run_audit()
    if cause == "read":
        body = msgspec.msgpack.encode(LogQuery(origin=site.origin))
        site.journal_request(f"{url}/v1/report", body, roster_note=note, epoch=1)
    else:
        offset_seconds = {"earlier time": 0, "same second": 1, "first audit": 2}[cause]
        journal_checkpoint(site, url, roster_note=note, time=earlier_time + offset_seconds)
    report = site.run_audit()
    assert report.state == "ok" and url in report.warnings[0].detail


@pytest.mark.parametrize("is_rotation_journalled", [False, True])
@pytest.mark.parametrize(
    ("request_kind", "state"), [("read", "ok"), ("probe", "ok"), ("unlogged tree", "violation")]
)
def test_retired_owner_key_approves_a_rollback_check(site, request_kind, state, is_rotation_journalled):
    url, head = "https://new.example", site.log.ledger.build_checkpoint()
    *others, last = site.log.ledger.chain.roster.witnesses
    witness = msgspec.structs.replace(last, url=url, is_standard=request_kind != "read")
    note = site.log.sign_roster(witnesses=(*others, witness))
    site.log.append_roster(owner_key=derive_key("new-owner").verifier.encode())
    if is_rotation_journalled:
        journal_checkpoint(site, WITNESS_URLS[0], roster_note=site.log.ledger.roster_notes[-1])
    site.log.append_handover()
    site.publish_checkpoint()
    site.run_audit()
    if request_kind == "read":
        body = msgspec.msgpack.encode(LogQuery(origin=site.origin))
        site.journal_request(f"{url}/v1/report", body, roster_note=note, epoch=1)
    else:
        root = head.root if request_kind == "probe" else bytes(32)
        site.journal_request(f"{url}/add-checkpoint", b"x", roster_note=note, tree_size=head.size, root=root)
    report = site.run_audit()
    assert report.state == state and url in (report.violations or report.warnings)[0].detail


@pytest.mark.parametrize("member_id", [0, 1])
def test_gap_excuses_no_checkpoint_after_its_audit(site, member_id):
    site.journals[member_id].append(msgspec.structs.replace(site.journals[0][-1], sequence=9))
    assert list_checks(site.run_audit().warnings) == ["journal-gap"]
    if member_id == 0:  # Until its next signed tree, a checkpoint may repeat one whose record is in the gap.
        UNJUSTIFIED_SENDS["other tree"](site)
        assert_unverifiable_until_acknowledged(site)
        journal_signed_checkpoint(site)
    UNJUSTIFIED_SENDS["other tree"](site)
    assert list_checks(site.run_audit().violations) == ["unjustified-send"]


@pytest.mark.parametrize("has_minority_note", [False, True])
@pytest.mark.parametrize("member_id", [0, 1])
def test_gap_excuses_no_invented_checkpoint_that_the_same_audit_reads(site, member_id, has_minority_note):
    site.journals[member_id].append(msgspec.structs.replace(site.journals[0][-1], sequence=9))
    journal_signed_checkpoint(site)
    backup = copy.deepcopy(site.log)
    site.log.append_roster()
    note = site.log.sign_checkpoint(replica_times=[site.log.time_seconds], witness_times=[])
    journal_checkpoint(site, WITNESS_URLS[0], signed_tree=note if has_minority_note else None)
    site.log = backup
    site.log_night()
    assert list_checks(site.run_audit().violations) == ["unjustified-send"]


def journal_signed_checkpoint(site):
    roster_note, signed_tree = site.log.ledger.roster_notes[-1], site.log.sign_checkpoint(witness_times=[])
    journal_checkpoint(site, WITNESS_URLS[0], roster_note=roster_note, signed_tree=signed_tree)


@pytest.mark.parametrize("has_earlier_audit", [False, True])
@pytest.mark.parametrize("fields", [{"sequence": 9}, {"signed_tree": b""}], ids=["damage", "downgrade"])
def test_checkpoint_whose_signatures_the_journal_may_lack_is_unverifiable(site, fields, has_earlier_audit):
    journal_signed_checkpoint(site)
    backup = copy.deepcopy(site.log)
    site.log.append_roster()
    journal_checkpoint(site, WITNESS_URLS[1], **fields)
    site.log = backup
    journal_signed_checkpoint(site)
    if has_earlier_audit:
        site.run_audit()
    site.log_night()
    assert_unverifiable_until_acknowledged(site)


def test_gap_excuses_no_invented_checkpoint_in_a_journal_of_0_3_0(site):
    site.journals[1].append(msgspec.structs.replace(site.journals[0][-1], sequence=9))
    UNJUSTIFIED_SENDS["other tree"](site)
    remove_evidence(site)
    assert_unverifiable_until_acknowledged(site)


@pytest.mark.parametrize("stopped_urls", [set(), {GATE_URLS[0]}])
def test_checkpoint_of_0_3_0_beyond_the_log_is_unverifiable_once_the_log_reaches_it(site, stopped_urls):
    site.journal_request(WITNESS_URLS[0] + "/add-checkpoint", b"x", tree_size=10, root=bytes(32))
    remove_evidence(site)
    site.stopped_urls = stopped_urls
    assert site.run_audit().state == "ok"
    site.stopped_urls = set()
    site.log_night()
    assert_unverifiable_until_acknowledged(site)
