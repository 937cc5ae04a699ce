"""Proven, incomplete or violated: what each loss of a source does to the verdict."""

import asyncio
import itertools
import sqlite3
import time
from contextlib import closing

import pytest
from msgspec.structs import replace

from egressgate.audit.store import AuditStore, StoreUnavailableError
from egressgate.errors import CorruptStateError, UnavailableError
from egressgate.ledger.roster import Replica
from egressgate.tlog.keys import KeyType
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
from tests.support.site_log import START_DATE, SiteLogBuilder, derive_key

SOURCES = (GATE_URLS, WITNESS_URLS[:1], WITNESS_URLS[1:], (SHARD_URL,), (MODEL_URL,))


def witness_unserved_night(site: FakeSite, witness_count: int = 4) -> None:
    site.log.append_night()
    site.witnesses[:witness_count] = [LogView.capture(site.log)] * witness_count


def rotate_replica_keys(log: SiteLogBuilder) -> None:
    keys = [derive_key(f"replacement-{index}", KeyType.COSIGNATURE) for index in range(3)]
    log.append_roster(replicas=tuple(Replica(key.verifier.encode()) for key in keys))
    log.replica_keys = [*log.replica_keys, *keys]  # Both rosters sign the handover.
    log.append_handover()
    log.replica_keys = keys


def test_current_copy_without_a_gate_quorum_is_incomplete(site: FakeSite) -> None:
    site.has_quorum = False
    report = site.run_audit()
    assert (report.ok, report.verdict, report.exit_code) == (False, "incomplete", 75)
    assert (report.is_site_log_current, report.is_model_log_current) == (False, True)


@pytest.mark.parametrize("has_quorum", [False, True])
@pytest.mark.parametrize("witness_count", [1, 2, 4])
def test_witness_that_holds_more_is_incomplete_until_the_entries_are_read(
    site: FakeSite, witness_count: int, has_quorum: bool
) -> None:
    witness_unserved_night(site, witness_count)
    site.has_quorum = has_quorum
    report = site.run_audit()
    assert (report.exit_code, report.violations, report.unread_entry_count) == (75, [], 2)
    site.publish_checkpoint()
    site.has_quorum = True
    report = site.run_audit()
    assert (report.verdict, report.warnings, report.unread_entry_count) == ("proven", [], 0)


def test_one_auditor_stays_incomplete_while_entries_are_unread_and_then_recovers(site: FakeSite) -> None:
    witness_unserved_night(site)
    site.has_quorum = False

    async def list_states() -> list[str]:
        with site.open_auditor() as auditor:
            states = [(await auditor.run_audit(TIMEOUT_SECONDS)).state, (await auditor.poll()).state]
            site.has_quorum = True
            states.append((await auditor.run_audit(TIMEOUT_SECONDS)).state)
            site.publish_checkpoint()
            return [*states, (await auditor.run_audit(TIMEOUT_SECONDS)).state]

    assert asyncio.run(list_states()) == ["lagging", "lagging", "lagging", "ok"]


def test_no_loss_of_sources_erases_a_size_that_was_proven(site: FakeSite) -> None:
    earlier_views = site.witnesses.copy()
    witness_unserved_night(site, 1)
    site.run_audit()
    site.witnesses = earlier_views  # The witness was restored from a backup.
    for is_stopped in itertools.product((False, True), repeat=len(SOURCES)):
        site.stopped_urls = set(itertools.chain(*itertools.compress(SOURCES, is_stopped)))
        report = site.run_audit()
        assert (report.exit_code, report.violations, report.unread_entry_count) == (75, [], 2), is_stopped


def test_proven_size_of_the_model_log_is_kept_too(site: FakeSite) -> None:
    earlier_checkpoint = site.model_checkpoint
    site.merge_version()
    site.model_checkpoint = earlier_checkpoint
    site.run_audit()
    site.witnessed_model_checkpoint = earlier_checkpoint
    report = site.run_audit()
    assert (report.exit_code, report.unread_entry_count, report.releases[0].usage) == (75, 1, "unknown")


def test_proven_size_is_kept_if_keys_newer_than_the_copy_signed_it(site: FakeSite) -> None:
    earlier_views = site.witnesses.copy()
    rotate_replica_keys(site.log)
    witness_unserved_night(site)
    site.run_audit()
    site.witnesses = earlier_views
    assert site.run_audit().unread_entry_count == 4


def test_stored_checkpoint_that_the_log_later_contradicts_is_fork_evidence(site: FakeSite) -> None:
    branch = SiteLogBuilder().enable_releases()
    for day in range(1, 7):
        branch.append_leaf(branch.build_release("tasks", START_DATE.replace(day=day)))
    site.witnesses[0] = LogView.capture(branch)
    assert site.run_audit().verdict == "incomplete"
    assert list_checks(site.run_nights().run_audit().violations) == ["fork"]


def test_stored_checkpoint_is_dropped_once_its_keys_are_revoked(site: FakeSite) -> None:
    branch = SiteLogBuilder().enable_releases()
    for day in range(1, 10):
        branch.append_leaf(branch.build_release("tasks", START_DATE.replace(day=day)))
    site.witnesses[0] = LogView.capture(branch)
    assert site.run_audit().verdict == "incomplete"
    rotate_replica_keys(site.log)
    site.publish_checkpoint()
    assert site.run_audit().verdict == "proven"


def test_successor_log_ends_the_wait_for_lost_entries(site: FakeSite) -> None:
    witness_unserved_night(site)
    assert site.run_audit().verdict == "incomplete"
    site.start_successor()
    report = site.run_audit()
    assert (report.verdict, list_checks(report.warnings)) == ("proven", ["successor-log"])


def test_restored_gate_does_not_make_the_vendor_a_violator_while_the_witnesses_are_down(
    site: FakeSite,
) -> None:
    restored_view = LogView.capture(site.log, site.gate[0].receipts)
    site.run_nights().merge_version()
    site.gate[0], site.stopped_urls = restored_view, {SHARD_URL, *WITNESS_URLS}
    report = site.run_audit()
    assert (report.verdict, report.violations) == ("incomplete", [])


def test_damaged_stored_checkpoint_is_refused_and_blames_no_one(site: FakeSite) -> None:
    witness_unserved_night(site)
    site.run_audit()
    with closing(sqlite3.connect(site.config.state_directory / "audit.sqlite3")) as connection, connection:
        connection.execute("UPDATE records SET data = x'00' WHERE kind = 'site-checkpoint'")
    with pytest.raises(CorruptStateError):
        site.run_audit()


def test_truncated_database_is_refused(site: FakeSite) -> None:
    site.run_audit()
    (site.config.state_directory / "audit.sqlite3").write_bytes(b"")
    for _ in range(2):
        with pytest.raises(CorruptStateError, match="empty"):
            site.run_audit()


def test_wait_for_a_paused_audit_is_bounded(site: FakeSite) -> None:
    site.run_audit()
    directory, start_time = site.config.state_directory, time.monotonic()
    with closing(sqlite3.connect(directory / "audit.sqlite3")) as paused_audit:
        paused_audit.execute("PRAGMA locking_mode = EXCLUSIVE")
        paused_audit.execute("BEGIN EXCLUSIVE")
        with pytest.raises(StoreUnavailableError, match="locked"):
            AuditStore(directory, site.trust, TIMEOUT_SECONDS)
    assert time.monotonic() - start_time < 30


def use_standard_witnesses(site: FakeSite) -> None:
    witnesses = site.log.ledger.chain.roster.witnesses
    site.log.append_roster(witnesses=tuple(replace(each, is_standard=True) for each in witnesses))
    site.log.append_handover()
    site.publish_checkpoint()


@pytest.mark.parametrize("fault", ["unreachable", "ahead"])
def test_standard_witnesses_must_confirm_the_copy(site: FakeSite, fault: str) -> None:
    use_standard_witnesses(site)
    report = site.run_audit()
    assert (report.verdict, report.warnings) == ("proven", [])
    if fault == "ahead":
        witness_unserved_night(site)
    else:
        site.stopped_urls = set(WITNESS_URLS[:2])
    report = site.run_audit()
    assert (report.verdict, report.is_site_log_current) == ("incomplete", False)


@pytest.mark.parametrize("ahead_count", [1, 4])
def test_release_during_an_audit_with_standard_witnesses_is_read(site: FakeSite, ahead_count: int) -> None:
    def release_once(_url: str, path: str) -> None:
        if path == "/add-checkpoint":
            site.before_request, earlier_views = lambda *_: None, site.witnesses
            site.log_night()
            site.witnesses[ahead_count:] = earlier_views[ahead_count:]

    use_standard_witnesses(site)
    site.before_request = release_once
    report = site.run_audit()
    assert (report.verdict, len(report.releases), report.warnings) == ("proven", 6, [])


def test_standard_witness_that_stays_ahead_is_a_warning(site: FakeSite) -> None:
    use_standard_witnesses(site)
    witness_unserved_night(site, witness_count=1)
    report = site.run_audit()
    assert (report.verdict, list_checks(report.warnings)) == ("proven", ["witness-report"])


@pytest.mark.parametrize(("night_count", "expected"), [(0, ["fork", "roster-fork"]), (1, ["roster-fork"])])
def test_fork_whose_branches_have_different_rosters_is_a_violation(
    site: FakeSite, night_count: int, expected: list[str]
) -> None:
    branch = FakeSite(site.config.state_directory.parent).run_nights(2)
    for each, name in ((site, "first"), (branch, "second")):
        keys = each.log.ledger.chain.roster.auditor_keys
        each.log.append_roster(auditor_keys=(*keys, derive_key(name).verifier.encode()))
        each.log.append_handover()
        each.publish_checkpoint()
    site.witnesses = branch.run_nights(night_count).witnesses
    assert list_checks(site.run_audit().violations) == expected


@pytest.mark.parametrize("version", [None, 2])
def test_old_model_head_is_not_taken_for_the_newest_without_the_witnesses(
    site: FakeSite, version: int | None
) -> None:
    site.merge_version()
    old_checkpoint = site.model_checkpoint
    site.run_nights().merge_version()
    site.model_checkpoint = old_checkpoint
    for site.stopped_urls in (set(WITNESS_URLS), set()):
        with site.open_auditor() as auditor, pytest.raises(UnavailableError):
            asyncio.run(auditor.pull_model(version, TIMEOUT_SECONDS))
        assert site.run_audit().verdict == "incomplete"
