"""Scripted losses of the model log, and its recovery from the copy on a shard."""

import asyncio
from collections.abc import Sequence
from typing import Any

import pytest

from egressgate.aggregator.copy_progress import refill_model_log
from egressgate.api import proposals
from egressgate.api.log import CHANGE_ROSTER, RosterChange
from egressgate.errors import AuthorizationError, RefusedError, UnavailableError
from egressgate.transport.group_client import GroupClient
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.host import Host
from tests.simulation.runtime.loop import wait_until
from tests.simulation.system.clients import ClientHistory, OperatorClient, SiteClients
from tests.simulation.system.deployment import Deployment
from tests.simulation.test_system import simulate_deployment, wait_until_ready


class Operator(OperatorClient):
    def __init__(self, deployment: Deployment) -> None:
        super().__init__(deployment, ClientHistory())
        self.hosts = deployment.model_log.hosts
        self.group = GroupClient(self.http, deployment.model_log.urls)

    def take_backups(self) -> list[Any]:
        return [host.drive.take_backup() for host in self.hosts]

    def get_log_size(self) -> int:
        return max(host.program.log.store.state.size for host in self.hosts)

    async def recover_log(self, timeout_seconds: float = 60) -> tuple[int, int]:
        result = await refill_model_log(self.group, (), timeout_seconds)
        return result.refilled_count, result.version_count


def restore_hosts(hosts: Sequence[Host], backups: Sequence[Any] = (EMPTY_BACKUP,) * 3) -> None:
    for host, backup in zip(hosts, backups, strict=True):
        host.restore_backup(backup)
    for host in hosts:
        host.start_process()


async def start_with_one_version(deployment: Deployment, clients: SiteClients) -> Operator:
    await wait_until_ready(deployment)
    await clients.release_window(clients.get_today(), ["tasks", "update"], 30)
    operator = Operator(deployment)
    await operator.merge_version("first", 60)
    await asyncio.sleep(5)
    return operator


@simulate_deployment
async def test_version_that_only_the_mirror_holds_is_not_replaced(
    deployment: Deployment, clients: SiteClients
) -> None:
    operator = await start_with_one_version(deployment, clients)
    backups, network = operator.take_backups(), deployment.world.network
    merge = asyncio.create_task(operator.merge_version("mirrored", 4.5))
    while operator.get_log_size() < 3 and not merge.done():  # noqa: ASYNC110
        await asyncio.sleep(0.0001)  # Less than the delivery to the mirror, which precedes the witnessing.
    network.block_links(
        [host.name for host in operator.hosts], [host.name for host in deployment.witness_hosts]
    )
    with pytest.raises(UnavailableError):
        await merge
    assert operator.get_log_size() == 3
    restore_hosts(operator.hosts, backups)
    network.heal_links()
    with pytest.raises(UnavailableError, match="model recover"):
        await operator.merge_version("rival", 20)
    assert await operator.recover_log() == (1, 2)
    assert (await operator.merge_version("mirrored", 60)).duplicate


@simulate_deployment
async def test_restored_log_lists_no_version_before_its_rollback_check(
    deployment: Deployment, clients: SiteClients
) -> None:
    operator = await start_with_one_version(deployment, clients)
    backups = operator.take_backups()
    await operator.merge_version("second", 60)
    for host in (*deployment.witness_hosts, *deployment.shard_hosts):
        host.kill_process()
    for host in operator.hosts:
        host.start_process()
    client = operator.open_session(20).model_log_client
    assert len((await client.fetch_history()).versions) == 2  # A process restart loses no entry.
    restore_hosts(operator.hosts, backups)
    with pytest.raises(UnavailableError, match="rollback check"):
        await client.fetch_history()


@simulate_deployment
async def test_passed_rollback_check_lets_later_leaders_list_versions(
    deployment: Deployment, clients: SiteClients
) -> None:
    operator = await start_with_one_version(deployment, clients)
    for host in operator.hosts:
        host.cut_power()
        host.start_process()
    await asyncio.sleep(30)
    for host in deployment.witness_hosts:
        host.kill_process()
    for host in operator.hosts:
        host.start_process()
    assert len((await operator.open_session(20).model_log_client.fetch_history()).versions) == 1


@simulate_deployment
async def test_nothing_is_committed_while_the_mirror_is_unreachable(
    deployment: Deployment, clients: SiteClients
) -> None:
    operator = await start_with_one_version(deployment, clients)
    for host in deployment.shard_hosts:
        host.kill_process()
    change = RosterChange(roster=deployment.model_log.chain.notes[1])
    with pytest.raises(UnavailableError, match="mirror"):
        await operator.group.call(CHANGE_ROSTER, change, 20)
    assert operator.get_log_size() == 2
    assert len((await operator.open_session(5).model_log_client.fetch_history()).versions) == 1


@simulate_deployment
async def test_copy_that_was_rebuilt_under_new_keys_refills_an_emptied_log(
    deployment: Deployment, clients: SiteClients
) -> None:
    operator = await start_with_one_version(deployment, clients)
    for roster_note in deployment.model_log.chain.notes[1:]:
        await operator.group.call(CHANGE_ROSTER, RosterChange(roster=roster_note), 60)
    await asyncio.sleep(5)
    restore_hosts(deployment.shard_hosts)
    stores = [host.program.replica.store for host in deployment.shard_hosts]
    origins = [log.origin for log in (deployment.model_log, *deployment.sites)]
    await wait_until(lambda: all(store.find_mirror(origin) for store in stores for origin in origins), 120)
    restore_hosts(operator.hosts)
    assert await operator.recover_log() == (5, 1)
    assert (await operator.merge_version("second", 60)).version == 2


@simulate_deployment
async def test_loss_of_both_copies_asks_for_a_backup(deployment: Deployment, clients: SiteClients) -> None:
    operator = await start_with_one_version(deployment, clients)
    backups = operator.take_backups()
    restore_hosts(operator.hosts)
    restore_hosts(deployment.shard_hosts)
    with pytest.raises(RefusedError, match="restore a newer backup"):
        await operator.recover_log()
    restore_hosts(operator.hosts, backups)
    assert await operator.recover_log() == (0, 1)


async def check_proposal_reads_fail(operator: Operator, message_pattern: str) -> None:
    for endpoint, request in (
        (proposals.READ_SERVICE_PROPOSAL, proposals.SiteProposalRequest(slot=0, origin="origin")),
        (proposals.READ_PROPOSAL_PAGE, proposals.ProposalPageRequest(index=0)),
    ):
        with pytest.raises(UnavailableError, match=message_pattern):
            await operator.group.call(endpoint, request, 20)


@simulate_deployment
async def test_emptied_log_answers_no_proposal_read_before_its_refill(
    deployment: Deployment, clients: SiteClients
) -> None:
    operator = await start_with_one_version(deployment, clients)
    other_hosts = [*deployment.witness_hosts, *deployment.shard_hosts]
    for host in other_hosts:
        host.kill_process()
    restore_hosts(operator.hosts)
    await check_proposal_reads_fail(operator, "rollback check")
    for host in other_hosts:
        host.start_process()
    await wait_until(lambda: any(host.program.log.halt_reason for host in operator.hosts), 120)
    await check_proposal_reads_fail(operator, "model recover")
    await operator.recover_log()
    await operator.group.call(proposals.READ_PROPOSAL_PAGE, proposals.ProposalPageRequest(index=0), 20)


async def publish_page(operator: Operator) -> None:
    await operator.group.call(
        proposals.UPDATE_PROPOSAL_PAGE, proposals.ProposalPage(index=0, proposals={}), 20
    )


async def read_page(operator: Operator) -> None:
    await operator.group.call(proposals.READ_PROPOSAL_PAGE, proposals.ProposalPageRequest(index=0), 20)


async def confirm_proposals(operator: Operator, lost_revision: int) -> int:
    request = proposals.ProposalLoss(lost_revision=lost_revision)
    return (await operator.group.call(proposals.CONFIRM_PROPOSALS, request, 20)).lost_revision


@simulate_deployment
async def test_emptied_log_without_versions_answers_no_proposal_read(
    deployment: Deployment, _clients: SiteClients
) -> None:
    await wait_until_ready(deployment)
    await publish_page(operator := Operator(deployment))
    restore_hosts(operator.hosts)
    await check_proposal_reads_fail(operator, "model recover")


@simulate_deployment
async def test_restored_log_serves_proposals_only_once_their_newest_loss_is_repaired(
    deployment: Deployment, clients: SiteClients
) -> None:
    operator, lost_revision = await start_with_one_version(deployment, clients), 0
    await publish_page(operator)
    backups = operator.take_backups()
    await publish_page(operator)
    await operator.merge_version("second", 60)
    for _ in range(2):
        restore_hosts(operator.hosts, backups)
        assert await operator.recover_log() == (1, 2)
        await publish_page(operator)
        lost_revision = await confirm_proposals(operator, lost_revision)
        await check_proposal_reads_fail(operator, "lost service proposals")
    assert await confirm_proposals(operator, lost_revision) == 0
    await read_page(operator)


@simulate_deployment
async def test_proposals_need_the_mirror_only_after_a_reboot_and_no_recovery(
    deployment: Deployment, _clients: SiteClients
) -> None:
    await wait_until_ready(deployment)
    await publish_page(operator := Operator(deployment))
    for host in deployment.shard_hosts:
        host.kill_process()
    for host in operator.hosts:
        host.start_process()
    await read_page(operator)
    with pytest.raises(UnavailableError, match="mirror"):
        await publish_page(operator)
    for host in operator.hosts:
        host.cut_power()
        host.start_process()
    await check_proposal_reads_fail(operator, "mirror")
    for host in deployment.shard_hosts:
        host.start_process()
    await read_page(operator)


@simulate_deployment
async def test_emptied_shard_gets_the_revision_of_a_page_that_0_4_0_stored(
    deployment: Deployment, _clients: SiteClients
) -> None:
    await wait_until_ready(deployment)
    await read_page(operator := Operator(deployment))
    leader = operator.hosts[operator.hosts[0].program.log.leader_id]
    await leader.process.create_task(leader.program.log.commit_setting("service-proposals/1/7", b"page"))
    for hosts in (deployment.shard_hosts, deployment.shard_hosts[:1]):
        await asyncio.sleep(130)
        restore_hosts(hosts, [EMPTY_BACKUP] * len(hosts))
    restore_hosts(operator.hosts)
    await check_proposal_reads_fail(operator, "lost service proposals")
    assert all(host.program.replica.store.totals.proposal_revision for host in deployment.shard_hosts)


@simulate_deployment
async def test_site_cannot_raise_the_proposal_revision(deployment: Deployment, clients: SiteClients) -> None:
    await wait_until_ready(deployment)
    await clients.release_window(clients.get_today(), ["tasks"], 30)
    leader = clients.site.hosts[clients.site.hosts[0].program.log.leader_id]

    async def check_refusal() -> None:
        with pytest.raises(AuthorizationError, match="only a replica of the model log"):
            await leader.program.log.get_mirror().raise_proposal_revision(1)

    await leader.process.create_task(check_refusal())
