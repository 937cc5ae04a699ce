"""The production gates, witnesses, shard and model log, wired onto simulated hosts."""

import functools
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from egressgate.api.log import Bootstrap
from egressgate.gate.service import GateService
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import Trust, verify_chain
from egressgate.ledger.commands import ActivateFormat, ApprovePlan, SetBudget, build_opening_commands
from egressgate.ledger.roster import Enrolment, Mirror, Replica, Roster, Witness
from egressgate.modellog.service import ModelLogService
from egressgate.privacy.gaussian import NOISE_BLOCK_VALUE_COUNT
from egressgate.privacy.noise import Noise, NoiseSource
from egressgate.privacy.plan import encode_plan, parse_plan_toml
from egressgate.raft.timing import RaftTiming
from egressgate.signedlog.replica import ReplicaSettings
from egressgate.tlog.keys import KeyType
from egressgate.transport.config import TlsConfig
from egressgate.witness.config import WitnessConfig
from egressgate.witness.service import WitnessService
from tests.simulation.nemesis import FaultDomain
from tests.simulation.runtime.host import Host, World
from tests.simulation.shard.fleet import create_shard, create_shard_domain
from tests.simulation.system.standard_witness import StandardWitness
from tests.support import site_log
from tests.support.site_log import PLAN_TOML, SHARD_KEY, VENDOR_KEY, WITNESS_KEYS

PLAN = encode_plan(parse_plan_toml(PLAN_TOML))
# Short periods with few runs make most seeds exhaust a budget and cross a period boundary.
BUDGET = SetBudget(epsilon="8", delta="1e-6", period_length="week", runs_per_period=4)
MAX_EPOCH = 2
RECHECK_INTERVAL_SECONDS = 20.0
UNUSED_PATH = Path("unused")
UNUSED_TLS = TlsConfig(ca_file=UNUSED_PATH, certificate_file=UNUSED_PATH, key_file=UNUSED_PATH)
SHARD_NAMES = [f"shard-{member_id}" for member_id in range(3)]

derive_key = functools.cache(site_log.derive_key)


class LogGroup:
    """The keys, rosters and hosts of one signed log. Each later roster replaces one replica's key."""

    def __init__(
        self,
        world: World,
        name: str,
        member_count: int,
        slot: int | None,
        create_service: Callable,
        witnesses: tuple[Witness, ...],
        log_format: int = 1,
    ) -> None:
        self.name = name
        self.origin = f"egressgate/{name}/0123456789abcdef"
        self.owner_key, self.auditor_key = derive_key(f"{name}/owner"), derive_key(f"{name}/auditor")
        self._create_service = create_service
        self.timing = RaftTiming()  # Of each process that starts later.
        mirror = Mirror(
            "shard-0", SHARD_KEY.verifier.encode(), tuple(f"https://{name}" for name in SHARD_NAMES)
        )
        self.enrolment = Enrolment(
            site=name,
            origin=self.origin,
            owner_key=self.owner_key.verifier.encode(),
            vendor_key=VENDOR_KEY.verifier.encode(),
            slot=slot,
            mirror=mirror,
        )
        self.chain = verify_chain(self._sign_rosters(member_count, witnesses))
        self.bootstrap = Bootstrap(
            roster_notes=self.chain.notes[:1], commands=() if slot is None else self._sign_policy(log_format)
        )
        names = [f"{name}-{member_id}" for member_id in range(member_count)]
        self.hosts = [
            Host(world, host_name, functools.partial(self._create_member, member_id), names)
            for member_id, host_name in enumerate(names)
        ]
        self.urls = tuple(host.url for host in self.hosts)

    def _derive_replica_key(self, member_id: int, epoch: int):
        return derive_key(f"{self.name}/replica-{member_id}/{int(member_id < epoch)}", KeyType.COSIGNATURE)

    def _sign_rosters(self, member_count: int, witnesses: tuple[Witness, ...]) -> tuple[str, ...]:
        roster = Roster(
            epoch=0,
            previous_sha256=None,
            generation=0,
            enrolment=self.enrolment.sign_note(VENDOR_KEY),
            owner_key=self.enrolment.owner_key,
            log_key=derive_key(self.origin).verifier.encode(),
            replicas=(),
            witnesses=witnesses,
            witness_threshold=3,
            auditor_keys=(self.auditor_key.verifier.encode(),),
        )
        notes: tuple[str, ...] = ()
        for epoch in range(MAX_EPOCH + 1):
            keys = [self._derive_replica_key(member_id, epoch) for member_id in range(member_count)]
            link = replace(
                roster,
                epoch=epoch,
                previous_sha256=verify_chain(notes).head_sha256 if notes else None,
                replicas=tuple(Replica(key.verifier.encode()) for key in keys),
            )
            notes += (link.sign_note(self.owner_key),)
        return notes

    def _sign_policy(self, log_format: int) -> tuple[tuple[str, bytes], ...]:
        actions = [ActivateFormat(format=log_format)] * (log_format > 1)
        actions += [BUDGET, ApprovePlan(plan_sha256=compute_digest(PLAN))]
        return tuple(
            (command.sign_note(self.owner_key), PLAN if isinstance(command.action, ApprovePlan) else b"")
            for command in build_opening_commands(self.origin, actions)
        )

    def _create_member(self, member_id: int, environment, peers):
        keys = [
            derive_key(self.origin),
            *(self._derive_replica_key(member_id, epoch) for epoch in (0, MAX_EPOCH)),
        ]
        settings = ReplicaSettings(
            member_id, len(self.hosts), self.bootstrap, lambda: keys, RECHECK_INTERVAL_SECONDS, self.timing
        )
        return self._create_service(settings, environment, peers)


class Deployment:
    def __init__(
        self,
        world: World,
        site_count: int,
        replica_count: int,
        has_standard_witness: bool = False,
        log_format: int = 1,
    ) -> None:
        self.world = world
        witnesses = tuple(
            Witness(
                key.verifier.encode(),
                f"https://{key.verifier.name}",
                "vendor",
                is_standard=has_standard_witness and index == 0,
            )
            for index, key in enumerate(WITNESS_KEYS)
        )
        self._noise_random = world.create_generator()
        self.file_payloads: dict[str, bytes] = {}  # By digest.
        self.sigmas_by_draw: dict[tuple[int, ...], int] = {}
        self.submitted_totals: defaultdict[tuple[str, str], list[bytes]] = defaultdict(
            list
        )  # By window and query.
        create_gate = functools.partial(GateService, sampler=self._create_noise_source)
        self.sites = [
            LogGroup(world, f"site-{slot}", replica_count, slot, create_gate, witnesses, log_format)
            for slot in range(site_count)
        ]
        self.model_log = LogGroup(world, "model-log", 3, None, ModelLogService, witnesses)
        self.logs = [*self.sites, self.model_log]
        self.shard_hosts = [
            Host(world, name, functools.partial(create_shard, member_id, len(SHARD_NAMES)), SHARD_NAMES)
            for member_id, name in enumerate(SHARD_NAMES)
        ]
        self.witness_hosts = [
            Host(world, key.verifier.name, functools.partial(_create_witness, witnesses, index, {}))
            for index, key in enumerate(WITNESS_KEYS)
        ]
        self.hosts = self.witness_hosts + self.shard_hosts + [host for log in self.logs for host in log.hosts]

    def get_trust(self, site: LogGroup) -> Trust:
        return Trust(site.chain.anchor, self.model_log.chain.anchor)

    def list_fault_domains(self) -> list[FaultDomain]:
        def get_log_node(host: Host):
            return host.program.log._replica.node

        return [
            *(FaultDomain(site.hosts, len(site.hosts) // 2, get_log_node, weight=4) for site in self.sites),
            FaultDomain(self.model_log.hosts, 1, get_log_node),
            create_shard_domain(self.shard_hosts, weight=2),
            FaultDomain(self.witness_hosts, 1, weight=2),
        ]

    def _create_noise_source(self, value_count: int, sigma: int) -> NoiseSource:
        values = self._draw_unique_values(value_count, sigma)

        def fill_block(index: int, output: Noise) -> None:
            output[:] = values[index * NOISE_BLOCK_VALUE_COUNT :][: len(output)]

        return fill_block

    def _draw_unique_values(self, value_count: int, sigma: int) -> tuple[int, ...]:
        """Draw from the seed. No two draws are equal, so a payload and its totals identify their draw."""
        while True:
            values = tuple(round(self._noise_random.gauss(0, sigma)) for _ in range(value_count))
            if values not in self.sigmas_by_draw:
                self.sigmas_by_draw[values] = sigma
                return values


def _create_witness(witnesses: tuple[Witness, ...], index: int, standard_heads: dict, environment, _peers):
    if witnesses[index].is_standard:
        return StandardWitness(WITNESS_KEYS[index], standard_heads, environment)
    config = WitnessConfig(
        name=WITNESS_KEYS[index].verifier.name,
        listen="127.0.0.1:1",
        data_directory=UNUSED_PATH,
        runtime_directory=Path("unused-runtime"),
        tls=UNUSED_TLS,
        key_file=UNUSED_PATH,
        vendor_keys=(VENDOR_KEY.verifier.encode(),),
        peer_urls=tuple(peer.url for peer in witnesses if peer != witnesses[index] and not peer.is_standard),
    )
    return WitnessService(config, WITNESS_KEYS[index], environment)
