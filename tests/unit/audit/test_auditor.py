"""Audits of honest parties, however they lag, fail or race."""

import asyncio
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from egressgate.audit.reports.report import ReleaseFilter
from egressgate.errors import (
    CorruptStateError,
    InputError,
    NotFoundError,
    UnavailableError,
    UpgradeNeededError,
)
from egressgate.ledger.commands import Pause, Receipt, SetBudget, Withdraw
from egressgate.ledger.log_state import HandoverEntry
from egressgate.ledger.roster import Mirror, Replica
from egressgate.ledger.statement import parse_statement
from egressgate.lineage.site_lineage import LineageItem
from egressgate.lineage.usage import Exclusion
from egressgate.tlog.keys import KeyType
from egressgate.tlog.merkle import hash_leaf, verify_inclusion
from egressgate.tlog.note import Note, parse_note, sign_text
from egressgate.tlog.policy import parse_policy
from egressgate.tlog.proof import parse_tlog_proof
from egressgate.transport.config import write_config
from tests.support.audit_site import (
    GATE_URLS,
    MODEL_URL,
    SHARD_URL,
    TIMEOUT_SECONDS,
    WITNESS_URLS,
    FakeSite,
    LogView,
    list_checks,
)
from tests.support.site_log import VENDOR_KEY, SiteLogBuilder, derive_key


def test_report_answers_what_when_under_what_budget_and_which_model(site):
    site.merge_version(exclusions=[Exclusion(5, "stale")])
    site.run_nights().merge_version()
    site.log_night()
    report = site.run_audit()

    assert (report.ok, report.state, report.violations, report.warnings) == (True, "ok", [], [])
    assert (report.tree_size, report.root_hash) == (12, site.log.tree.compute_root().hex())
    assert [row.index for row in report.releases] == list(range(4, 12))
    assert [row.model_version for row in report.releases] == [1, None, 1, 1, 2, 2, None, None]
    assert (report.releases[1].excluded_from_version, report.releases[1].exclusion_reason) == (1, "stale")
    assert [row.delivered_at for row in report.releases] == [row.logged_at for row in report.releases[:6]] + [
        None
    ] * 2
    assert [(row.release_count, row.inherited_by) for row in report.versions] == [(3, [2]), (2, [])]
    (period,) = report.periods
    assert (period.rho_spent, period.rho_cap) == (
        site.log.ledger.period.rho_spent,
        site.log.ledger.period.rho_cap,
    )
    assert report.budget.remaining_run_count == 86
    assert [change.type for change in report.policy_changes] == ["genesis", "set-budget", "approve-plan"]


def test_periods_follow_rollovers_and_cap_changes(site):
    site.log.append_command(SetBudget(epsilon="4", delta="1e-6"))
    site.run_nights(47)
    first = site.log.ledger.period
    site.run_nights(3).log.append_command(Pause())
    site.publish_checkpoint()
    report = site.run_audit()

    assert [(str(row.start), row.epsilon, row.release_count) for row in report.periods] == [
        ("2027-01-01", 8, 98),
        ("2027-04-01", 4, 6),
    ]
    assert (report.periods[0].rho_spent, report.periods[0].rho_cap) == (first.rho_spent, first.rho_cap)
    assert report.lifetime.rho == site.log.ledger.lifetime_rho
    assert report.budget.is_paused


def test_filters_select_rows_by_window_query_and_version(site):
    site.merge_version()
    site.run_nights().merge_version()
    report = site.run_audit()

    def select_indexes(**conditions):
        return [row.index for row in ReleaseFilter(**conditions).filter_report(report).releases]

    window = report.releases[2].window
    assert select_indexes(first_window=window, last_window=window) == [6, 7]
    assert select_indexes(queries=frozenset({"tasks"})) == [4, 6, 8]
    assert select_indexes(model_version=2) == [8, 9]
    assert select_indexes(model_version=2, includes_inherited=True) == [4, 5, 6, 7, 8, 9]


def test_release_detail_has_a_proof_that_verifies_under_its_policy(site):
    site.merge_version()
    site.merge_version()
    with site.open_auditor() as auditor:
        asyncio.run(auditor.run_audit())
        detail = auditor.describe_release(5)
        with pytest.raises(NotFoundError, match="index 3 is not a release"):
            auditor.describe_release(3)

    proof = parse_tlog_proof(detail.proof.encode())
    checkpoint = parse_policy(detail.policy.encode()).verify_checkpoint(parse_note(proof.checkpoint_note))
    verify_inclusion(proof.index, checkpoint.size, hash_leaf(proof.extra), proof.hashes, checkpoint.root)
    assert (proof.extra, detail.payload) == (site.log.leaves[5].entry, site.log.leaves[5].payload)
    assert (detail.values, detail.inherited_by) == ([5 / 2**30] * 4, [2])
    assert detail.receipt == site.gate[0].receipts[0]


def test_unchanged_poll_is_one_request_and_no_write(site):
    async def poll_site():
        with site.open_auditor() as auditor:
            assert (await auditor.poll()).state == "lagging"  # No quorum or witness has been asked yet.
            await auditor.run_audit()
            files = {path: path.read_bytes() for path in site.config.state_directory.glob("*.sqlite3*")}
            site.requests.clear()
            await auditor.poll()
            site.log.time_seconds += 60
            site.publish_checkpoint()  # The same tree, with newer cosignatures.
            await auditor.poll()
            assert site.requests == [(GATE_URLS[0], "/v1/head")] * 2
            assert all(path.read_bytes() == data for path, data in files.items() if "shm" not in path.name)

            site.run_nights().requests.clear()
            status = await auditor.poll()
            assert [path for _, path in site.requests] == [
                "/v1/head",
                "/v1/leaves",
                "/v1/receipts",
                *["/v1/journal"] * 6,
            ]
            assert (status.state, status.tree_size, status.delivered_size) == ("ok", 10, 10)

    asyncio.run(poll_site())


def test_report_is_dated_by_the_latest_time_that_a_witness_quorum_confirms(site):
    time_seconds = site.log.time_seconds
    note = site.log.sign_checkpoint(witness_times=[time_seconds + delay for delay in (10**6, 300, 200, 100)])
    site.witnesses = [LogView([], note, site.log.ledger.roster_notes)] * 4
    assert site.run_audit().witnessed_at.timestamp() == time_seconds + 200


def test_poll_cross_checks_when_the_interval_has_passed(site):
    site.config = msgspec.structs.replace(site.config, cross_check_interval_seconds=0.1)
    site.merge_version()

    async def poll_until_merged():
        with site.open_auditor() as auditor:
            async with asyncio.timeout(30):
                while (await auditor.poll()).model_version == 0:
                    continue

    asyncio.run(poll_until_merged())
    assert {url for url, _ in site.requests} == {*GATE_URLS, *WITNESS_URLS, SHARD_URL, MODEL_URL}


def test_stale_replica_without_a_quorum_is_lag_and_never_a_rollback(site):
    stale_view = LogView.capture(site.log)
    site.run_nights()
    assert site.run_audit().tree_size == 10
    site.gate[0], site.has_quorum = stale_view, False
    report = site.run_audit()
    assert (report.ok, report.state, report.tree_size) == (False, "lagging", 10)
    assert list_checks(report.warnings) == ["no-quorum", "stale-view"]


def test_audit_without_any_replica_is_unfinished_and_keeps_its_copy(site):
    site.run_audit()
    site.stopped_urls = set(GATE_URLS)
    report = site.run_audit()
    assert (report.ok, report.exit_code, report.violations, report.tree_size) == (False, 75, [], 8)


@pytest.mark.parametrize(
    ("urls", "state"),
    [
        (WITNESS_URLS[:1], "ok"),
        (WITNESS_URLS[:2], "lagging"),
        ([SHARD_URL], "lagging"),
        ([MODEL_URL], "lagging"),
    ],
)
def test_unreachable_outside_party_is_reported_and_is_no_violation(site, urls, state):
    site.stopped_urls = set(urls)
    report = site.run_audit()
    assert (report.ok, report.state, len(report.releases)) == (state == "ok", state, 4)
    assert report.warnings


@settings(max_examples=40, deadline=None, derandomize=True)
@given(st.lists(st.booleans(), min_size=60, max_size=60))
def test_releases_and_merges_during_an_audit_cause_no_false_violation(tmp_path_factory, advances):
    site = FakeSite(tmp_path_factory.mktemp("site")).run_nights()
    site.merge_version()

    def run_protocol():
        while True:
            site.log.time_seconds += 86_400
            site.log.append_night(site.today)
            site.witnesses = [LogView.capture(site.log)] * 4
            yield
            site.publish_checkpoint()
            yield
            site.deliver_log()
            yield
            site.merge_version()
            yield

    steps, schedule = run_protocol(), iter(advances)

    def advance_protocol(url, path):
        # An honest gate finishes in bounded time, so it always advances once the auditor is waiting for it.
        if next(schedule, False) or (path == "/v1/head" and site.requests.count((url, path)) > 2):
            next(steps)

    site.before_request = advance_protocol
    with site.open_auditor() as auditor:
        report = asyncio.run(auditor.run_audit())
    assert (report.violations, report.state) == ([], "ok")
    assert report.releases[0].model_version == 1


def test_concurrent_audits_share_one_state_directory(site):
    site.run_nights(20).merge_version()
    with ThreadPoolExecutor(6) as pool:

        def run_audit(_):
            with site.open_auditor() as auditor:
                return asyncio.run(auditor.run_audit())

        reports = list(pool.map(run_audit, range(6)))
    site.stopped_urls = {*GATE_URLS, SHARD_URL, MODEL_URL}
    stored = site.run_audit()
    assert all((report.state, report.releases) == ("ok", stored.releases) for report in reports)
    assert stored.journalled_request_count is None
    site.stopped_urls.clear()
    assert site.run_audit().journalled_request_count == 22


def test_audit_that_loses_the_race_to_store_adopts_the_other_copy(site):
    def audit_elsewhere(url, path):
        if path == "/v1/leaves":
            site.before_request = lambda url, path: None
            site.run_nights()
            with ThreadPoolExecutor(1) as pool:
                pool.submit(site.run_audit).result()

    site.before_request = audit_elsewhere
    report = site.run_audit()
    assert (report.state, report.tree_size) == ("ok", 10)


def test_model_log_head_is_read_after_the_wait_for_witnesses(site, monkeypatch):
    """The head names the key that must sign the next replies, and the vendor may rotate it in that wait."""
    send_request, request_counts = site.send_request, []

    async def delay_witnesses(base_url, *arguments):
        if base_url in WITNESS_URLS and not request_counts:
            for _ in range(100):
                await asyncio.sleep(0)
            request_counts.append(sum(url == MODEL_URL for url, _ in site.requests))
        return await send_request(base_url, *arguments)

    monkeypatch.setattr(site, "send_request", delay_witnesses)
    assert (site.run_audit().state, request_counts[0]) == ("ok", 0)


def test_key_rotation_and_withdrawal_verify(site):
    new_key = derive_key("replacement", KeyType.COSIGNATURE)
    site.log.append_roster(
        replicas=(Replica(new_key.verifier.encode()), *site.log.ledger.chain.roster.replicas[1:])
    )
    site.log.replica_keys[0] = new_key
    site.log.append_handover()
    site.log.append_command(Withdraw(queries=("update",)))
    site.run_nights().merge_version(exclusions=[Exclusion(5, "withdrawn"), Exclusion(7, "withdrawn")])
    report = site.run_audit()
    assert (report.state, report.warnings) == ("ok", [])
    assert report.policy_changes[3].description == "Changed the replica keys"


@pytest.mark.parametrize(("stopped_witness_count", "version_count"), [(0, 1), (4, 0)])
def test_model_log_that_refuses_an_outdated_roster_is_not_accused(site, stopped_witness_count, version_count):
    site.run_audit()
    site.log.append_roster()
    site.log.append_handover()
    site.run_nights().merge_version()
    site.stopped_urls = {*GATE_URLS, *WITNESS_URLS[:stopped_witness_count]}
    report = site.run_audit()
    assert (report.state, report.violations, len(report.versions)) == ("lagging", [], version_count)


def test_failure_to_write_the_state_blames_no_one(site):
    with site.open_auditor() as auditor:
        change_state(site, "DROP TABLE leaves")
        with pytest.raises(UnavailableError, match="cannot use the auditor's state"):
            asyncio.run(auditor.run_audit())


def test_receipt_of_a_new_shard_counts_only_once_its_roster_is_witnessed(site):
    site.log_night()
    key, chain = derive_key("shard-1"), site.log.ledger.chain
    receipt = parse_statement(site.log.sign_receipt(), Receipt).body
    site.gate[0].receipts.append(receipt.sign_note(key))
    report = site.run_audit()
    assert (report.state, report.violations, report.releases[-1].delivered_at) == ("lagging", [], None)

    mirror = Mirror("shard-1", key.verifier.encode(), (SHARD_URL,))
    site.log.append_roster(
        enrolment=msgspec.structs.replace(chain.enrolment, mirror=mirror).sign_note(VENDOR_KEY)
    )
    site.log.append_handover()
    site.publish_checkpoint()
    assert site.run_audit().releases[-1].delivery == "delivered"


def change_state(site, statement):
    with closing(sqlite3.connect(site.config.state_directory / "audit.sqlite3")) as connection, connection:
        connection.execute(statement)


@pytest.mark.parametrize(
    ("statement", "error_type"),
    [
        ("UPDATE leaves SET payload = zeroblob(8) WHERE leaf_index = 4", CorruptStateError),
        ("DELETE FROM leaves WHERE leaf_index = 7", CorruptStateError),
        ("UPDATE records SET data = x'00' WHERE kind = 'receipt'", CorruptStateError),
        ("UPDATE records SET data = x'00' WHERE kind = 'journal'", CorruptStateError),
        ("PRAGMA user_version = 2", UpgradeNeededError),
    ],
)
def test_damaged_or_newer_state_is_refused_and_blames_no_one(site, statement, error_type):
    site.run_audit()
    change_state(site, statement)
    with pytest.raises(error_type):
        site.run_audit()


def test_state_of_another_site_is_refused(site):
    site.run_audit()
    other = SiteLogBuilder("site-0001").ledger.chain.anchor
    write_config(site.config.trust_file, msgspec.structs.replace(site.trust, site=other))
    with pytest.raises(InputError, match="another trust file"):
        site.run_audit()


def test_model_pull_returns_the_newest_or_the_named_version(site):
    with site.open_auditor() as auditor:
        with pytest.raises(NotFoundError):
            asyncio.run(auditor.pull_model(None, TIMEOUT_SECONDS))
        site.merge_version("first")
        site.merge_version("second")
        assert asyncio.run(auditor.pull_model())[1] == site.model.models[1]
        assert asyncio.run(auditor.pull_model(1))[1] == site.model.models[0]


@pytest.mark.parametrize("path", ["/v1/model-head", "/v1/lineage", "/v1/model-file", "/v1/model-chunks"])
def test_model_pull_succeeds_if_the_log_key_is_rotated_before_a_request(site, path):
    site.merge_version()
    signer = site.model.signer
    new_key = derive_key("replacement").rename_key(signer.log_key.verifier.name)

    def rotate_log_key(_, request_path):
        if request_path == path and signer.log_key is not new_key:
            signer.append_roster(log_key=new_key.verifier.encode())
            note = parse_note(signer.sign_checkpoint())  # A handover needs both log keys' signatures.
            checkpoint = Note(note.text, (*note.signatures, sign_text(note.text, new_key))).encode().decode()
            signer.append_leaf(HandoverEntry(time=signer.time_seconds, checkpoint=checkpoint).build_leaf())
            signer.log_key = new_key
            site.model.items += [LineageItem(entry=leaf.entry) for leaf in signer.leaves[-2:]]
            site.model_checkpoint = signer.sign_checkpoint()
            site.routers[MODEL_URL] = site._create_model_router()

    site.before_request = rotate_log_key
    with site.open_auditor() as auditor:
        assert asyncio.run(auditor.pull_model(None, TIMEOUT_SECONDS))[1] == site.model.models[0]
    assert signer.log_key is new_key


def test_receipts_that_the_gate_lacks_so_far_date_their_own_releases(site):
    first_time = site.run_nights().log.time_seconds
    second_time = site.run_nights().log.time_seconds
    del site.gate[0].receipts[-2:]
    report = site.run_audit()
    assert report.ok
    assert [row.delivered_at.timestamp() for row in report.releases[-4:]] == [first_time] * 2 + [
        second_time
    ] * 2
