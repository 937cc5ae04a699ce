"""A vendor on the simulator's fake runtime, with sites whose logs the test builds by hand."""

import asyncio
import dataclasses
import datetime
import functools
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

from msgspec.structs import replace

from egressgate.aggregator.session import Session
from egressgate.api import model_log, shard, witness
from egressgate.api.log import Bootstrap
from egressgate.ledger.chain import RosterNotes, verify_chain
from egressgate.ledger.roster import Mirror, TreeHead
from egressgate.lineage.site_lineage import SiteLineage, VersionUsage
from egressgate.modellog.service import ModelLogService
from egressgate.privacy.accounting import GRID_BOUND
from egressgate.shard.replica import ShardSettings
from egressgate.shard.service import ShardService
from egressgate.signedlog.replica import ReplicaSettings
from egressgate.tlog.keys import SigningKey, parse_verifier_key
from egressgate.tlog.merkle import build_consistency_proof
from egressgate.tlog.witness_protocol import AddCheckpoint, parse_size_conflict
from egressgate.transport.config import TlsConfig
from egressgate.transport.group_client import GroupClient
from egressgate.transport.interfaces import PeerIdentity, Request, Response
from egressgate.transport.signed import Credentials
from egressgate.witness.config import WitnessConfig
from egressgate.witness.service import WitnessService
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.host import Host, World
from tests.simulation.runtime.loop import run_simulation, wait_until
from tests.support.site_log import (
    SHARD_KEY,
    START_DATE,
    START_TIME_SECONDS,
    VENDOR_KEY,
    WITNESS_KEYS,
    SiteLogBuilder,
)
from tests.support.witness_links import send_endorsed_chain

TIMEOUT_SECONDS = 30


def change_enrolment(log: SiteLogBuilder, vendor_key: SigningKey = VENDOR_KEY, **changes) -> SiteLogBuilder:
    """Restart `log` from a genesis entry whose enrolment has `changes`."""
    chain = log.ledger.chain
    enrolment = replace(chain.enrolment, vendor_key=vendor_key.verifier.encode(), **changes)
    log.start_log(
        (replace(chain.roster, enrolment=enrolment.sign_note(vendor_key)).sign_note(log.owner_key),)
    )
    return log


def append_update(
    site: SiteLogBuilder,
    age_days: int = 0,
    mean: Sequence[float] = (0.5, 0, 0, 0),
    base_version: int | None = None,
) -> None:
    """Append a count of 100 and the matching vector sum."""
    window = START_DATE - datetime.timedelta(days=age_days)
    site.append_leaf(site.build_release("tasks", window, [100 * GRID_BOUND]))
    site.append_leaf(
        site.build_release("update", window, [int(100 * x * GRID_BOUND) for x in mean], base_version)
    )


def start_successor(site: SiteLogBuilder) -> None:
    generation = site.ledger.chain.roster.generation + 1
    site.log_key = site.log_key.rename_key(site.ledger.chain.enrolment.format_origin(generation))
    last_witnessed = TreeHead(site.tree.size, site.tree.compute_root().hex())
    note = site.sign_roster(
        generation=generation, log_key=site.log_key.verifier.encode(), last_witnessed=last_witnessed
    )
    site.start_log((*site.ledger.roster_notes, note))


def build_delivery(site: SiteLogBuilder, start: int = 0, **changes) -> shard.Delivery:
    chain = site.ledger.chain
    delivery = shard.Delivery(
        roster_notes=chain.notes,
        generation=chain.roster.generation,
        start=start,
        leaves=site.leaves[start:],
        checkpoint=site.sign_checkpoint(),
    )
    return replace(delivery, **changes)


def intercept_requests(
    session: Session, intercept: Callable[[Request], Awaitable[Response | None]]
) -> Session:
    """Return a session that awaits `intercept` before each request, and sends it unless that has a reply."""

    class InterceptingClient:
        async def send_request(self, url: str, request: Request, timeout_seconds: float) -> Response:
            return await intercept(request) or await session.http.send_request(url, request, timeout_seconds)

    return dataclasses.replace(session, http=InterceptingClient())


class SimulatedVendor:
    """Site i is on shard i modulo the number of shards."""

    def __init__(self, site_count: int, shard_count: int) -> None:
        self.world = World(seed=1, start_time_seconds=START_TIME_SECONDS)
        self.shards = [
            self._create_group(f"shard-{index}", functools.partial(_create_shard, f"shard-{index}"))
            for index in range(shard_count)
        ]
        self.mirrors = [
            Mirror(f"shard-{index}", SHARD_KEY.verifier.encode(), tuple(host.url for host in hosts))
            for index, hosts in enumerate(self.shards)
        ]
        self.model_keys = change_enrolment(SiteLogBuilder("model-log"), slot=None, mirror=None)
        self.model_log = self._create_group("model-log", self._create_model_log)
        self.witnesses = [
            Host(self.world, f"{key.verifier.name}.example", functools.partial(create_witness, key))
            for key in WITNESS_KEYS
        ]
        self.enrolments = {}
        self.sites = [self.enrol_site(slot) for slot in range(site_count)]
        self.session = self.create_session()

    def create_session(self, role: str = "operator") -> Session:
        return Session(
            self.world.create_client(role, PeerIdentity(role, role)),
            self.model_keys.ledger.chain.anchor,
            tuple(host.url for host in self.model_log),
            lambda: self.enrolments,
            TIMEOUT_SECONDS,
            self.world.create_generator(),
            load_enrolment_notes=lambda: {
                each.origin: each.sign_note(VENDOR_KEY) for each in self.enrolments.values()
            },
        )

    def enrol_site(self, slot: int) -> SiteLogBuilder:
        mirror = self.mirrors[slot % len(self.mirrors)]
        site = change_enrolment(SiteLogBuilder(f"site-{slot:04}", slot), mirror=mirror)
        self.enrolments[slot] = site.ledger.chain.enrolment
        return site.enable_releases(epsilon="1e6")

    async def start_hosts(self, hosts: Sequence[Host]) -> None:
        for host in hosts:
            host.start_process()
        await wait_until(lambda: all(host.program.is_ready() for host in hosts))

    def find_leader(self, hosts: Sequence[Host]) -> Host:
        return next(
            host for host in hosts if host.is_running and host.program.collect_metrics()["raft_is_leader"]
        )

    async def call_shard(self, site: SiteLogBuilder, endpoint, message, key=None, mirror=None):
        mirror = mirror or site.ledger.chain.enrolment.mirror
        credentials = Credentials(
            key or site.replica_keys[0], mirror.shard, SHARD_KEY.verifier, self.world.random
        )
        group = GroupClient(self.world.create_client("site"), mirror.urls, credentials)
        return await group.call(endpoint, message, TIMEOUT_SECONDS)

    async def deliver_log(self, site: SiteLogBuilder, start: int = 0, **changes) -> shard.MirrorHead:
        """Deliver from `start`, and then from the mirror's head if that is further, as a gate does."""
        head = await self.call_shard(site, shard.DELIVER, build_delivery(site, start, **changes))
        if start < head.size < len(site.leaves):
            return await self.deliver_log(site, head.size, **changes)
        return head

    async def replace_witness_chains(self, roster_notes: RosterNotes) -> None:
        """Empty each witness, and give it `roster_notes`, as a gate does before their handover."""
        for host in self.witnesses:
            host.restore_backup(EMPTY_BACKUP)
        await self.start_hosts(self.witnesses)
        for host in self.witnesses:
            await send_endorsed_chain(self.world.create_client("site"), host.url, roster_notes)

    async def witness_log(self, site: SiteLogBuilder, witness_count: int = 3) -> None:
        """Have the first `witness_count` witnesses cosign the site's log, as its gate would."""
        http, note = self.world.create_client("site"), site.sign_checkpoint(witness_times=())
        for host in self.witnesses[:witness_count]:
            await send_endorsed_chain(http, host.url, site.ledger.roster_notes)
            old_size = 0
            for _ in range(2):  # The first reply names the witness's size, unless it is 0.
                proof = build_consistency_proof(old_size, site.tree.size, site.tree.read_subtree)
                body = AddCheckpoint(old_size, proof, note).encode()
                request = Request("POST", witness.ADD_CHECKPOINT_PATH, body, {})
                if (response := await http.send_request(host.url, request, TIMEOUT_SECONDS)).status != 409:
                    break
                old_size = parse_size_conflict(response.body)
            assert response.status == 200, response.body

    async def deliver_updates(self, age_days: int = 0, **options) -> None:
        for site in self.sites:
            append_update(site, age_days, **options)
        await asyncio.gather(*map(self.deliver_log, self.sites))

    async def read_lineage(self, site: SiteLogBuilder, key=None, roster_notes=None) -> list[VersionUsage]:
        """Return every version, verified as the site's auditor would."""
        http, urls = self.world.create_client("auditor"), self.session.model_log_urls
        anchor, enrolment = self.session.model_log, site.ledger.chain.enrolment
        request = model_log.ModelHeadRequest(origin=anchor.origin, is_linearizable=True)
        head = await GroupClient(http, urls).call(model_log.READ_MODEL_HEAD, request, TIMEOUT_SECONDS)
        reply_key = parse_verifier_key(verify_chain(head.roster_notes).roster.log_key)
        group = GroupClient(
            http, urls, Credentials(key or site.auditor_key, anchor.origin, reply_key, self.world.random)
        )
        lineage = SiteLineage(model_log=anchor, site_origin=enrolment.origin, slot=enrolment.slot)
        size, usages = int(head.checkpoint.split(b"\n")[1]), []
        while lineage.size < size:
            notes = roster_notes or site.ledger.roster_notes
            request = model_log.LineageRequest(roster_notes=notes, start=lineage.size, end=size)
            usages += map(
                lineage.apply_item, (await group.call(model_log.READ_LINEAGE, request, TIMEOUT_SECONDS)).items
            )
        lineage.verify_checkpoint(head.checkpoint)
        return [usage for usage in usages if usage is not None]

    def _create_group(self, name: str, create_service) -> list[Host]:
        names = [f"{name}-{member_id}" for member_id in range(3)]
        return [
            Host(self.world, member_name, functools.partial(create_service, member_id), names)
            for member_id, member_name in enumerate(names)
        ]

    def _create_model_log(self, member_id: int, environment, peers) -> ModelLogService:
        keys = self.model_keys
        bootstrap = Bootstrap(roster_notes=keys.ledger.roster_notes[:1])
        settings = ReplicaSettings(
            member_id, 3, bootstrap, lambda: [keys.log_key, keys.replica_keys[member_id]]
        )
        return ModelLogService(settings, environment, peers)


def _create_shard(name: str, member_id: int, environment, peers) -> ShardService:
    return ShardService(
        ShardSettings(member_id, 3, name, SHARD_KEY, VENDOR_KEY.verifier.encode()), environment, peers
    )


def create_witness(key: SigningKey, environment, _peers) -> WitnessService:
    unused = Path("unused")
    config = WitnessConfig(
        name=key.verifier.name,
        listen="127.0.0.1:1",
        data_directory=unused,
        runtime_directory=Path("unused-runtime"),
        tls=TlsConfig(ca_file=unused, certificate_file=unused, key_file=unused),
        key_file=unused,
        vendor_keys=(VENDOR_KEY.verifier.encode(),),
        peer_urls=(),
    )
    return WitnessService(config, key, environment)


def run_scenario(
    scenario: Callable[[SimulatedVendor], Awaitable[None]], site_count: int = 2, shard_count: int = 1
):
    async def start_and_run() -> None:
        vendor = SimulatedVendor(site_count, shard_count)
        await vendor.start_hosts(
            [*vendor.witnesses, *vendor.model_log, *(host for hosts in vendor.shards for host in hosts)]
        )
        async with asyncio.timeout(3600):
            await scenario(vendor)

    run_simulation(start_and_run())


def simulate_vendor(**options):
    """Turn `async def test(vendor)` into a test that runs on a started vendor, in virtual time."""

    def decorate_scenario(scenario):
        def run_test() -> None:
            run_scenario(scenario, **options)

        return run_test

    return decorate_scenario
