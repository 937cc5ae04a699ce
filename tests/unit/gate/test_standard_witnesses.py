"""Key rotations and recoveries of a site whose witnesses know it only by its registered log keys."""

import asyncio
import functools

import pytest

from egressgate.errors import UnavailableError
from egressgate.ledger.roster import UNKNOWN_ROOT, Witness
from egressgate.owner.recovery import recover_log
from egressgate.owner.session import LogSession
from egressgate.tlog.keys import KeyType
from egressgate.tlog.note import parse_note, verify_signatures
from egressgate.tlog.witness_protocol import parse_add_checkpoint
from egressgate.transport.interfaces import Request, Response
from tests.simulation.runtime.host import Host
from tests.simulation.system.standard_witness import StandardWitness
from tests.support.known_issues import mark_known_issue, require_promise
from tests.support.site_log import derive_key
from tests.unit.gate.site import SimulatedSite, list_statuses, simulate_site
from tests.unit.gate.test_mirror_check import take_backups
from tests.unit.gate.test_owner_recovery import (
    change_roster,
    kill_hosts,
    open_session,
    restore_hosts,
    start_hosts,
)

NEW_LOG_KEY = derive_key("new-log-key")


class RegisteringWitness(StandardWitness):
    def __init__(self, key, log_keys: list, heads: dict, environment, _peers) -> None:
        super().__init__(key, heads, environment)
        self._log_keys = log_keys

    async def handle_request(self, request: Request) -> Response:
        if not verify_signatures(parse_note(parse_add_checkpoint(request.body).note), self._log_keys):
            return Response(403)
        return await super().handle_request(request)


def start_witnesses(site: SimulatedSite, log_keys: list, count: int, **fields) -> tuple[Witness, ...]:
    witnesses = []
    for index in range(count):
        key = derive_key(f"standard-{index}", KeyType.COSIGNATURE)
        host = Host(site.world, key.verifier.name, functools.partial(RegisteringWitness, key, log_keys, {}))
        host.start_process()
        witnesses.append(Witness(key.verifier.encode(), host.url, "other", is_standard=True, **fields))
    return tuple(witnesses)


def list_log_keys(site: SimulatedSite, key) -> list:
    """Return the verifier keys of the first three generations."""
    enrolment = site.keys.ledger.chain.enrolment
    return [key.rename_key(enrolment.format_origin(generation)).verifier for generation in range(3)]


def copy_new_log_key(site: SimulatedSite, hosts: list[Host]) -> str:
    key = NEW_LOG_KEY.rename_key(site.keys.log_key.verifier.name)
    for host in hosts:
        host.program.log._replica.keyring._keys[key.verifier] = key
    return key.verifier.encode()


async def use_only_standard_witnesses(site: SimulatedSite, session: LogSession, log_keys: list) -> None:
    await change_roster(site, session, witnesses=start_witnesses(site, log_keys, 4))


@pytest.mark.parametrize("has_leader_key", [False, True])
@pytest.mark.parametrize("is_mandatory", [False, True])
def test_log_key_rotation_waits_for_its_registration(tmp_path, is_mandatory: bool, has_leader_key: bool):
    @simulate_site(log_format=3)
    async def run_scenario(site: SimulatedSite) -> None:
        session, log_keys = open_session(site, tmp_path), [site.keys.log_key.verifier]
        witnesses = start_witnesses(site, log_keys, 1, is_mandatory=is_mandatory)
        witnesses += site.keys.ledger.chain.roster.witnesses
        await change_roster(site, session, witnesses=witnesses, witness_threshold=3 if is_mandatory else 4)
        hosts = [host for host in site.gates if has_leader_key or host is not site.find_leader()]
        log_key = copy_new_log_key(site, hosts)
        with pytest.raises(UnavailableError, match=r"not logged.*must register") as raised:
            await change_roster(site, session.limit_time(10), log_key=log_key)
        assert log_key in str(raised.value)
        site.witnesses[0].kill_process()
        assert list_statuses(await site.release_window()) == ["delivered"] * 2
        log_keys += list_log_keys(site, NEW_LOG_KEY)
        await change_roster(site, session, log_key=log_key)
        assert list_statuses(await site.release_window(1)) == ["delivered"] * 2

    run_scenario()


@pytest.mark.parametrize("regained_count", [1, 2])
def test_regained_entries_are_not_charged_again(tmp_path, regained_count: int) -> None:
    @simulate_site(log_format=3)
    async def run_scenario(site: SimulatedSite) -> None:
        session, hosts = open_session(site, tmp_path), site.gates + site.shards
        await use_only_standard_witnesses(site, session, list_log_keys(site, site.keys.log_key))
        await asyncio.sleep(2)
        backups, shard_backups = take_backups(hosts), []
        for age_days in range(2):
            await site.release_window(age_days)
            await asyncio.sleep(2)
            shard_backups.append(take_backups(site.shards))
        restore_hosts(hosts, backups)
        assert (await recover_log(session)).successor is not None
        ledger = await site.fetch_ledger()
        assert ledger.chain.roster.last_witnessed.root == UNKNOWN_ROOT
        restore_hosts(site.shards, shard_backups[regained_count - 1])
        assert (await recover_log(session)).successor is None
        assert await site.fetch_ledger() == ledger

    run_scenario()


@pytest.mark.parametrize("lost_change", ["log key", "generation"])
def test_recovery_learns_the_size_without_a_checkpoint_of_its_own(tmp_path, lost_change: str) -> None:
    @simulate_site(log_format=3)
    async def run_scenario(site: SimulatedSite) -> None:
        session, hosts = open_session(site, tmp_path), site.gates + site.shards
        log_keys = list_log_keys(site, site.keys.log_key) + list_log_keys(site, NEW_LOG_KEY)
        await use_only_standard_witnesses(site, session, log_keys)
        if lost_change == "log key":
            await change_roster(site, session, log_key=copy_new_log_key(site, site.gates))
            site.keys.log_key = NEW_LOG_KEY
        else:
            restore_hosts(hosts)
            assert (await recover_log(session)).successor is not None
        await asyncio.sleep(2)
        log = site.find_leader().program.log
        generation, size = log.store.generation, log.get_last_witnessed().size
        restore_hosts(hosts)
        assert (await recover_log(session)).successor is not None
        roster = (await site.fetch_ledger()).chain.roster
        assert (roster.generation, roster.last_witnessed.size) == (generation + 1, size)

    run_scenario()


@mark_known_issue("C2SP has no request that moves a witness to another branch")
def test_standard_witness_rejoins_after_an_abandoned_branch(tmp_path) -> None:
    @simulate_site(log_format=3)
    async def run_scenario(site: SimulatedSite) -> None:
        key, heads = derive_key("standard", KeyType.COSIGNATURE), {}
        create_witness = functools.partial(RegisteringWitness, key, [site.keys.log_key.verifier], heads)
        (host := Host(site.world, key.verifier.name, create_witness)).start_process()
        witness = Witness(key.verifier.encode(), host.url, "other", is_standard=True)
        witnesses = (*site.keys.ledger.chain.roster.witnesses[:3], witness)
        await change_roster(site, open_session(site, tmp_path), witnesses=witnesses)
        await asyncio.sleep(10)
        backups = take_backups(site.gates)
        kill_hosts(site.witnesses[:3])
        assert list_statuses(await site.release_window(5)) == ["pending"] * 2
        host.kill_process()
        restore_hosts(site.gates, backups)
        start_hosts(site.witnesses[:3])
        await asyncio.sleep(10)
        for age_days in (4, 3):
            assert list_statuses(await site.release_window(age_days)) == ["delivered"] * 2
            start_hosts([] if host.is_running else [host])
            await asyncio.sleep(60)
        site.witnesses[0].kill_process()
        statuses = list_statuses(await site.release_window(2))
        require_promise(
            statuses == ["delivered"] * 2, f"three witnesses run, and the releases are {statuses}"
        )

    run_scenario()
