"""The release client against a simulated site: statuses, retries, and replies that must not be believed."""

import asyncio
import datetime
from collections.abc import Callable
from pathlib import Path

import pytest
from msgspec.structs import replace

from egressgate.api.gate import START_SUCCESSOR, ReleaseReply
from egressgate.errors import InputError, UnavailableError, VerificationError
from egressgate.ledger.commands import Pause, Receipt
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.statement import parse_statement
from egressgate.releaser import seal_outcomes
from egressgate.tlog.note import Note, parse_note
from tests.support.site_log import SHARD_KEY, START_DATE, VENDOR_KEY, SiteLogBuilder
from tests.unit.gate.test_recovery import sign_successor
from tests.unit.releaser.site import CSV, ClientSite, run_scenario

pytestmark = pytest.mark.usefixtures("inline_threads")


@pytest.fixture
def outcomes(tmp_path: Path) -> Path:
    (tmp_path / "a.csv").write_text(CSV)
    seal_outcomes(tmp_path)
    return tmp_path


def change_outcome(**changes: object) -> Callable[[ReleaseReply], ReleaseReply]:
    return lambda reply: replace(reply, outcomes=[replace(reply.outcomes[0], **changes), *reply.outcomes[1:]])


def change_receipt(key=SHARD_KEY, **changes: object) -> Callable[[ReleaseReply], ReleaseReply]:
    return lambda reply: replace(
        reply, receipt=replace(parse_statement(reply.receipt, Receipt).body, **changes).sign_note(key)
    )


def remove_signatures(name: str) -> Callable[[ReleaseReply], ReleaseReply]:
    def alter_reply(reply: ReleaseReply) -> ReleaseReply:
        note = parse_note(reply.checkpoint)
        signatures = tuple(signature for signature in note.signatures if name not in signature.name)
        return replace(reply, checkpoint=Note(note.text, signatures).encode())

    return alter_reply


def swap_query_names(reply: ReleaseReply) -> ReleaseReply:
    first, second = reply.outcomes
    return replace(reply, outcomes=[replace(second, query=first.query), replace(first, query=second.query)])


@pytest.mark.parametrize(
    ("alter_reply", "check"),
    [
        (lambda reply: replace(reply, outcomes=reply.outcomes[:1]), "release-reply"),
        (change_outcome(proof=None), "release-reply"),
        (change_outcome(index=1), "inclusion-proof"),
        (change_outcome(payload=bytes(8)), "payload-digest"),
        (swap_query_names, "release-key"),
        (remove_signatures("witness"), "witness-quorum"),
        (remove_signatures("/gate-"), "replica-quorum"),
        (
            lambda reply: replace(reply, roster_notes=SiteLogBuilder("other").ledger.roster_notes),
            "trust-anchor",
        ),
        (lambda reply: replace(reply, checkpoint=None), "format"),
        (lambda reply: replace(reply, receipt=None), "format"),
        (change_receipt(key=VENDOR_KEY), "receipt-signature"),
        (change_receipt(size=5), "receipt"),
        (change_receipt(root="0" * 64), "receipt"),
        (change_receipt(origin="other"), "receipt"),
    ],
)
def test_reply_without_a_valid_proof_is_never_reported(
    outcomes: Path, alter_reply: Callable[[ReleaseReply], ReleaseReply], check: str
) -> None:
    async def scenario(site: ClientSite) -> None:
        site.alter_reply = alter_reply
        with pytest.raises(VerificationError) as raised:
            await site.create_client().release(outcomes, START_DATE)
        assert raised.value.check == check

    run_scenario(scenario)


def test_lost_reply_is_retried_charged_once_and_not_called_a_duplicate(outcomes: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        def lose_reply(_: ReleaseReply) -> ReleaseReply:
            site.alter_reply = lambda reply: reply
            site.find_leader().kill_process()
            raise UnavailableError("the reply was lost")

        site.alter_reply = lose_reply
        first = await site.create_client().release(outcomes, START_DATE)
        assert [(item.status, item.duplicate) for item in first.releases] == [("delivered", False)] * 2

        (outcomes / "b.csv").write_text(CSV.replace("\na,", "\nc,"))
        seal_outcomes(outcomes)
        second = await site.create_client().release(outcomes, START_DATE)
        assert second.releases == [replace(item, duplicate=True) for item in first.releases]
        assert (await site.fetch_ledger()).period.rho_spent == sum(item.rho for item in first.releases)

    run_scenario(scenario)


@pytest.mark.parametrize(("stopped_role", "status"), [("shards", "logged"), ("witnesses", "pending")])
def test_timeout_reports_how_far_the_release_got(outcomes: Path, stopped_role: str, status: str) -> None:
    async def scenario(site: ClientSite) -> None:
        for host in getattr(site, stopped_role):
            host.kill_process()
        start_time_seconds = site.get_time_seconds()
        report = await site.create_client().release(outcomes, START_DATE, timeout_seconds=3)
        assert site.get_time_seconds() - start_time_seconds < 3.1
        assert report.exit_code == 75
        assert {(item.status, item.values is None) for item in report.releases} == {
            (status, status == "pending")
        }

    run_scenario(scenario)


def test_verified_status_survives_the_loss_of_the_gate(outcomes: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        def stop_gates(reply: ReleaseReply) -> ReleaseReply:
            for host in site.gates:
                host.kill_process()
            return reply

        for host in site.shards:
            host.kill_process()
        site.alter_reply = stop_gates
        report = await site.create_client().release(outcomes, START_DATE, timeout_seconds=10)
        assert [item.status for item in report.releases] == ["logged"] * 2
        with pytest.raises(UnavailableError):
            await site.create_client().release(outcomes, START_DATE, timeout_seconds=10)

    run_scenario(scenario)


def test_paused_site_refuses_with_exit_code_3(outcomes: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        await site.submit_action(Pause())
        report = await site.create_client().release(outcomes, START_DATE, query_names=["update"])
        assert [(item.query, item.status) for item in report.releases] == [("update", "refused")]
        assert report.exit_code == 3

    run_scenario(scenario)


@pytest.mark.parametrize(
    "options",
    [
        {"base_version": -1},
        {"base_version": 2**16},
        {"query_names": ["other"]},
        {"window": datetime.datetime(2027, 2, 10)},
    ],
)
def test_bad_argument_sends_no_totals(outcomes: Path, options: dict[str, object]) -> None:
    async def scenario(site: ClientSite) -> None:
        with pytest.raises(InputError):
            await site.create_client().release(outcomes, **{"window": START_DATE, **options})
        assert site.release_times == []

    run_scenario(scenario)


def test_iterator_of_query_names_releases_only_those_queries(outcomes: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        report = await site.create_client().release(outcomes, START_DATE, query_names=iter(["tasks"]))
        assert [item.query for item in report.releases] == ["tasks"]

    run_scenario(scenario)


@pytest.mark.parametrize("name", ["", "a.csv"])
def test_base_version_is_that_of_the_marker(outcomes: Path, name: str) -> None:
    async def scenario(site: ClientSite) -> None:
        replies: list[ReleaseReply] = []
        site.alter_reply = lambda reply: replies.append(reply) or reply
        with pytest.raises(InputError, match="_SUCCESS has base_version 3"):
            await site.create_client().release(outcomes / name, START_DATE, base_version=4)
        await site.create_client().release(outcomes / name, START_DATE, query_names=["update"])
        assert SiteLedger.decode_entry(replies[-1].outcomes[0].entry).base_version == 3

    seal_outcomes(outcomes, base_version=3)
    run_scenario(scenario)


def test_repeat_returns_the_original_even_if_the_files_are_now_refused(outcomes: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        client = site.create_client()
        (original,) = (await client.release(outcomes, START_DATE, query_names=["tasks"])).releases
        (outcomes / "_SUCCESS").unlink()
        (outcomes / "late.log").touch()
        for location in (outcomes, outcomes / "absent"):
            report = await client.release(location, START_DATE, query_names=["tasks"])
            assert [(each.duplicate, each.values) for each in report.releases] == [(True, original.values)]
            assert str(location) in report.warnings[0]
        with pytest.raises(InputError, match="unknown format"):
            await client.release(outcomes, START_DATE)
        await client.release(outcomes / "a.csv", START_DATE)
        assert (await client.release(outcomes, START_DATE)).exit_code == 0

    run_scenario(scenario)


def test_dry_run_refuses_a_base_version_that_contradicts_the_marker(outcomes: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        with pytest.raises(InputError, match="has base_version 1"):
            await site.create_client().dry_run(outcomes, START_DATE, base_version=2)

    seal_outcomes(outcomes, base_version=1)
    run_scenario(scenario)


def test_repeat_without_files_waits_for_the_gate(outcomes: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    async def scenario(site: ClientSite) -> None:
        async def send_after_outage(*arguments: object) -> object:
            await asyncio.sleep(max(0, end_seconds - site.get_time_seconds()))
            return await send_request(*arguments)

        await site.create_client().release(outcomes, START_DATE)
        send_request, end_seconds = site.send_request, site.get_time_seconds() + 5
        monkeypatch.setattr(site, "send_request", send_after_outage)
        assert (await site.create_client().release(outcomes / "absent", START_DATE)).exit_code == 0

    run_scenario(scenario)


def test_dry_run_reports_a_release_of_a_predecessor_log_as_a_duplicate(outcomes: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        backups = [host.drive.take_backup() for host in site.gates]
        await site.release_window()
        for host in site.shards:
            host.kill_process()
        await site.release_window(1)
        await site.restore_gates(backups)
        for host in site.shards:
            host.start_process()
        reply = await site.refill_log()
        await site.call_gate("owner", START_SUCCESSOR, sign_successor(site, reply.last_witnessed))
        report = await site.create_client().dry_run(outcomes, START_DATE)
        assert {estimate.status for estimate in report.estimates} == {"duplicate"}
        assert (await site.create_client().release(outcomes / "absent", START_DATE)).exit_code == 0
        undelivered = await site.create_client().dry_run(outcomes, START_DATE - datetime.timedelta(days=1))
        assert {estimate.status for estimate in undelivered.estimates} == {"refused"}

    run_scenario(scenario)


def test_only_the_windows_directory_is_released_unless_another_is_named(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        client = site.create_client()
        with pytest.raises(InputError, match="another day"):
            await client.release(directories, START_DATE)
        assert "named for another day" in (await client.dry_run(directories[1], START_DATE)).warnings[0]
        report = await client.release(tmp_path, START_DATE)
        assert (report.exit_code, report.diagnostics.row_count, report.warnings) == (0, 2, [])

    directories = [tmp_path / str(START_DATE), tmp_path / "2020-01-01"]
    for directory in directories:
        directory.mkdir()
        (directory / "a.csv").write_text(CSV)
        seal_outcomes(directory)
    run_scenario(scenario)
