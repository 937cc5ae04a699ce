"""One site with its witnesses and shard, on the simulator's fake runtime, for scripted scenarios."""

import asyncio
import datetime
import functools
from collections.abc import Awaitable, Callable
from pathlib import Path

from msgspec.structs import replace

from egressgate.api import gate
from egressgate.api.gate import RECOVER_FROM_CHAIN, ChainRecoveryRequest, RecoveryReply
from egressgate.api.log import Bootstrap, Empty
from egressgate.gate.service import GateService
from egressgate.ledger.commands import Action, ActivateFormat
from egressgate.ledger.roster import Enrolment, Mirror
from egressgate.privacy.noise import SAMPLERS, Sampler
from egressgate.shard.replica import ShardSettings
from egressgate.shard.service import ShardService
from egressgate.signedlog.replica import ReplicaSettings
from egressgate.tlog.keys import SigningKey
from egressgate.transport.config import TlsConfig
from egressgate.transport.group_client import GroupClient
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.rpc import call_endpoint
from egressgate.witness.config import WitnessConfig
from egressgate.witness.service import WitnessService
from tests.simulation.runtime.host import Host, World
from tests.simulation.runtime.loop import run_simulation, wait_until
from tests.support.policy_version import FixedVersionClient
from tests.support.site_log import (
    PLAN_TOML,
    SHARD_KEY,
    START_DATE,
    START_TIME_SECONDS,
    VENDOR_KEY,
    SiteLogBuilder,
)

_UNUSED_PATH = Path("unused")


class SimulatedSite:
    def __init__(
        self, runs_per_period: int | None = None, plan_toml: bytes = PLAN_TOML, log_format: int = 1
    ) -> None:
        self.world = World(seed=1, start_time_seconds=START_TIME_SECONDS)
        self.keys = keys = SiteLogBuilder()
        shard_names = [f"shard-{index}" for index in range(3)]
        mirror = Mirror(
            "shard-0", SHARD_KEY.verifier.encode(), tuple(f"https://{name}" for name in shard_names)
        )
        enrolment: Enrolment = replace(keys.ledger.chain.enrolment, mirror=mirror)
        roster = replace(keys.ledger.chain.roster, enrolment=enrolment.sign_note(VENDOR_KEY))
        keys.start_log((roster.sign_note(keys.owner_key),))
        if log_format > 1:
            keys.append_command(ActivateFormat(format=log_format))
        keys.enable_releases(runs_per_period=runs_per_period, plan_toml=plan_toml)
        self.schedule = keys.ledger.get_schedule()
        commands = tuple(
            (keys.ledger.decode_entry(leaf.entry).command, leaf.payload) for leaf in keys.leaves[1:-1]
        )
        self.bootstrap = Bootstrap(roster_notes=keys.ledger.roster_notes, commands=commands)

        gate_names = [f"gate-{index}" for index in range(3)]
        self.gates = [
            Host(self.world, name, functools.partial(self._create_gate, index), gate_names)
            for index, name in enumerate(gate_names)
        ]
        self.shards = [
            Host(self.world, name, functools.partial(_create_shard, index), shard_names)
            for index, name in enumerate(shard_names)
        ]
        self.witnesses = [self.create_witness(key) for key in keys.witness_keys]
        self.retired_keys: list[SigningKey] = []  # By member ID. They are still in each `key_directory`.
        self.sampler: Sampler = SAMPLERS["auto"]
        self.sent_paths: list[str] = []
        self.world.network.request_observers.append(self._observe_request)

    def create_witness(self, key, host_name: str | None = None) -> Host:
        config = WitnessConfig(
            name=key.verifier.name,
            listen="127.0.0.1:1",
            data_directory=_UNUSED_PATH,
            runtime_directory=Path("unused-runtime"),
            tls=TlsConfig(ca_file=_UNUSED_PATH, certificate_file=_UNUSED_PATH, key_file=_UNUSED_PATH),
            key_file=_UNUSED_PATH,
            vendor_keys=(VENDOR_KEY.verifier.encode(),),
            peer_urls=(),
        )
        return Host(
            self.world,
            f"{host_name or config.name}.example",
            lambda environment, _: WitnessService(config, key, environment),
        )

    def _create_gate(self, member_id: int, environment, peers) -> GateService:
        def load_keys():
            return [
                self.keys.log_key,
                *self.retired_keys[member_id : member_id + 1],
                self.keys.replica_keys[member_id],
            ]

        settings = ReplicaSettings(member_id, 3, self.bootstrap, load_keys)
        return GateService(settings, environment, peers, lambda *arguments: self.sampler(*arguments))

    def _observe_request(self, source: str, _destination: str, request) -> None:
        if source.startswith("gate-"):
            self.sent_paths.append(request.path)

    async def start_hosts(self) -> None:
        for host in self.witnesses + self.shards + self.gates:
            host.start_process()
        size = len(self.bootstrap.commands) + 2  # With the genesis entry and the first period.
        await wait_until(
            lambda: all(host.program.is_ready() for host in self.gates) and self.get_mirror_size() == size
        )

    def find_leader(self) -> Host | None:
        return next(
            (host for host in self.gates if host.is_running and host.program.log._replica.leader_term), None
        )

    def get_mirror_size(self) -> int:
        return max(host.program.replica.store.totals.leaf_count for host in self.shards)

    async def call_gate(self, role: str, endpoint, message, timeout_seconds: float = 30):
        http = FixedVersionClient(self.world.create_client(role, PeerIdentity(role, role)))
        return await GroupClient(http, [host.url for host in self.gates]).call(
            endpoint, message, timeout_seconds
        )

    async def refill_log(self, timeout_seconds: float = 30) -> RecoveryReply:
        reply = await self.call_gate("owner", RECOVER_FROM_CHAIN, ChainRecoveryRequest(), timeout_seconds)
        return reply.recovery

    async def call_member(self, host: Host, role: str, endpoint, message):
        http = FixedVersionClient(self.world.create_client(role, PeerIdentity(role, role)))
        return await call_endpoint(http, host.url, endpoint, message, 30)

    async def fetch_ledger(self):
        return (await self.call_gate("owner", gate.GET_POLICY, Empty())).ledger

    async def submit_action(self, action: Action, timeout_seconds: float = 30, *, payload: bytes = b""):
        ledger = await self.fetch_ledger()
        command = ledger.build_command(action)
        request = gate.CommandRequest(command=command.sign_note(self.keys.owner_key), payload=payload)
        return await self.call_gate("owner", gate.SUBMIT_COMMAND, request, timeout_seconds)

    def build_request(self, age_days: int = 0, **changes) -> gate.ReleaseRequest:
        request = gate.ReleaseRequest(
            window=START_DATE - datetime.timedelta(days=age_days),
            plan_sha256=self.schedule.plan_sha256,
            totals={name: bytes(charge.payload_size_bytes) for name, charge in self.schedule.charges.items()},
            attempt_id=self.world.random.randbytes(16),
            wait_seconds=3,
        )
        return replace(request, **changes)

    async def release_window(self, age_days: int = 0, **changes) -> list[gate.ReleaseOutcome]:
        return (
            await self.call_gate("releaser", gate.RELEASE, self.build_request(age_days, **changes))
        ).outcomes

    async def restore_gates(self, backups, is_halt_expected: bool = True) -> None:
        for host, backup in zip(self.gates, backups, strict=True):
            host.restore_backup(backup)
        for host in self.gates:
            host.start_process()
        await wait_until(
            lambda: (
                (leader := self.find_leader()) and (leader.program.log.halt_reason or not is_halt_expected)
            )
        )


def _create_shard(member_id: int, environment, peers) -> ShardService:
    settings = ShardSettings(member_id, 3, "shard-0", SHARD_KEY, VENDOR_KEY.verifier.encode())
    return ShardService(settings, environment, peers)


def list_statuses(outcomes: list[gate.ReleaseOutcome]) -> list[str]:
    return [outcome.status for outcome in outcomes]


def simulate_site(**options) -> Callable[[Callable[[SimulatedSite], Awaitable[None]]], Callable[[], None]]:
    """Turn `async def test(site)` into a test that runs on a started site, in virtual time."""

    def decorate(scenario: Callable[[SimulatedSite], Awaitable[None]]) -> Callable[[], None]:
        async def run_scenario() -> None:
            site = SimulatedSite(**options)
            await site.start_hosts()
            async with asyncio.timeout(3600):
                await scenario(site)

        def run_test() -> None:  # A pytest mark would take a lambda for its argument.
            run_simulation(run_scenario())

        return run_test

    return decorate
