"""A site without processes: a log in memory, and the gate's and the auditor's own clients and timers."""

import asyncio
import contextlib
import datetime
import functools
import random
import sys
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from types import SimpleNamespace

import msgspec

from benchmarks.adapter_night.inputs import ADAPTER_QUERY_NAME
from benchmarks.scripted_adapters import build_adapter_plan_toml, create_payload
from benchmarks.workload import build_plan_toml
from egressgate.aggregator.config import OperatorConfig
from egressgate.api import shard
from egressgate.audit.auditor import QUORUM_TIMEOUT_SECONDS
from egressgate.audit.sources.peers import Peers
from egressgate.audit.sources.witness_reader import read_witnesses
from egressgate.errors import UnavailableError
from egressgate.ledger.commands import Receipt
from egressgate.ledger.payload_file import PayloadFile, describe_payload
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.ledger.statement import parse_statement
from egressgate.node.backoff import Backoff
from egressgate.node.environment import Environment
from egressgate.provision.organisation import compute_witness_threshold
from egressgate.provision.vendor import list_enrolled_mirrors, load_vendor_record
from egressgate.signedlog.config import DEFAULT_RECHECK_INTERVAL_SECONDS
from egressgate.signedlog.keyring import Keyring
from egressgate.signedlog.outbound import Outbound
from egressgate.signedlog.records import StoreCheckpoint
from egressgate.signedlog.shard_requests import ChunkRange
from egressgate.signedlog.witness_signing import WitnessClient
from egressgate.tlog.merkle import read_frontier
from egressgate.tlog.note import Note, parse_note, verify_signatures
from egressgate.transport.chunk_transfer import FileUpload
from egressgate.transport.config import load_config, load_signing_key
from egressgate.transport.http_client import PooledHttpClient
from egressgate.transport.replica_race import RangeRoute
from egressgate.transport.timing import draw_recheck_seconds
from egressgate.transport.tls import ReloadableContext, create_outbound_context
from egressgate.witness.config import WitnessConfig
from tests.support.site_log import START_DATE, SiteLogBuilder
from tests.unit.aggregator.vendor import change_enrolment
from tests.unit.witness.fleet import MemoryDisk

CROSS_CHECK_INTERVAL_SECONDS = 250.0  # The auditor's default.
BASELINE_TIMEOUT_SECONDS = 3600.0

Round = Callable[[], Awaitable[None]]  # The timed part, after the site's own work.


class Vendor:
    """The vendor's keys and addresses. A scripted site enrols itself, and cosigns its own first period."""

    def __init__(self, directory: Path) -> None:
        self.config = load_config(directory / "operator.toml", OperatorConfig)
        self.key = load_signing_key(self.config.vendor_key_file)
        record = load_vendor_record(directory)
        self.shards = list_enrolled_mirrors(record.layout, self.config.shards)
        self.witness_groups = record.witness_groups
        configs = [
            [load_config(directory / node.directory_name / "node.toml", WitnessConfig) for node in nodes]
            for nodes in map(record.layout.list_witnesses, range(len(record.witness_groups)))
        ]
        self.witness_keys = [[load_signing_key(config.key_file) for config in group] for group in configs]
        self.outbound = configs[0][0].outbound
        self.context = ReloadableContext(functools.partial(create_outbound_context, self.outbound))

    def enrol_site(self, name: str, slot: int, *, has_own_plan: bool, rank: int = 0) -> SiteLogBuilder:
        """With a `rank`, the plan is that of `adapter_night`."""
        shards, group_index = self.shards, slot % len(self.witness_groups)
        log = change_enrolment(SiteLogBuilder(name, slot), self.key, mirror=shards[slot % len(shards)])
        witnesses = self.witness_groups[group_index]
        roster = msgspec.structs.replace(
            log.ledger.chain.roster,
            witnesses=witnesses,
            witness_threshold=compute_witness_threshold(witnesses),
        )
        log.witness_keys = self.witness_keys[group_index]
        log.start_log((roster.sign_note(log.owner_key),))
        variant = slot if has_own_plan else 0
        if rank:
            log.activate_format()
        plan_toml = build_adapter_plan_toml(rank) if rank else _build_reference_plan()
        plan_toml = plan_toml.replace(b"100.0", b"%d.0" % (100 + variant))  # A clip norm.
        return log.enable_releases(epsilon=f"{8 + variant / 1000:g}", plan_toml=plan_toml)


_build_reference_plan = functools.cache(build_plan_toml)


class ScriptedSite:
    def __init__(self, vendor: Vendor, log: SiteLogBuilder) -> None:
        self._log, self._chain = log, log.ledger.chain
        self._random = random.Random()
        self._queries = [name for name in log.ledger.get_schedule().charges if name != ADAPTER_QUERY_NAME]
        self._files: dict[int, tuple[PayloadFile, memoryview]] = {}  # By leaf index.
        self._release_count = self._prepared_size = 0
        self._tasks: set[asyncio.Task[None]] = set()
        self._receipts: list[tuple[int, str]] = []  # With the size that each must cover.
        self._gate_lock = asyncio.Lock()  # A leader has one round in flight.
        self._recheck: Round | None = None
        self._http = PooledHttpClient(vendor.context, vendor.outbound)
        environment = Environment(time.time, self._random, MemoryDisk(), self._http, asyncio.to_thread)
        keyring = Keyring(lambda: log.replica_keys[:1])
        self._outbound = Outbound(environment, 0, keyring, lambda: self._chain, RuntimeError)
        self._head = SimpleNamespace(checkpoint=None, witnessed_size=0)
        store = SimpleNamespace(
            generation=0,
            head=self._head,
            get_subtree_reader=lambda _: log.tree.read_subtree,
            get_witnessed_chain=lambda: self._chain,
        )
        self._witnesses = WitnessClient(store, self._outbound, self._spawn_task)
        auditor_http = PooledHttpClient(vendor.context, vendor.outbound)
        self._auditor = Peers(auditor_http, auditor_http, log.auditor_key, self._random)

    async def open_connections(self, *, is_witnessed: bool, release_count: int = 1) -> None:
        """Deliver the log's first entries. With `is_witnessed`, also start the traffic of an idle site."""
        await self._outbound.fetch_mirror_head(0, self._chain)
        if not is_witnessed:
            return await self.prepare_deliveries(1, release_count)()
        await self._outbound.call_witnesses(
            self._log.ledger.list_active_rosters(),
            lambda target, attempt: self._outbound.send_roster(attempt, target),
            lambda: False,
            self._spawn_task,
            operation="roster",
        )
        await self.prepare_night()()
        await self._cross_check()
        self._spawn_task(self._recheck_forever())
        return self._spawn_task(self._cross_check_forever())

    def prepare_night(self, *, has_adapter: bool = False) -> Round:
        if has_adapter:
            self._append_adapter()
        start, note = self._append_releases(len(self._queries), witness_count=0)
        state = self._log.ledger.copy_state()

        async def recheck_vendor() -> None:
            await self._witnesses.collect_cosignatures(state, note, state.size)

        async def run_night() -> None:
            async with self._gate_lock:
                cosigned = await self._collect_cosignatures(start, state, note)
                checkpoint = StoreCheckpoint(0, state.size, 0, cosigned.encode())
                self._head.checkpoint, self._head.witnessed_size = checkpoint, state.size
                self._recheck = recheck_vendor
            head = await self._deliver_files(await self._deliver_leaves(start, checkpoint))
            self._receipts.append((state.size, head.receipt))

        return run_night

    def prepare_deliveries(self, delivery_count: int, release_count: int) -> Round:
        deliveries = []
        for _ in range(delivery_count):
            start, note = self._append_releases(release_count, witness_count=3)
            deliveries.append((start, StoreCheckpoint(0, self._prepared_size, 0, note.encode())))

        async def run_deliveries() -> None:
            for start, checkpoint in deliveries:
                head = await self._deliver_leaves(start, checkpoint)
                self._receipts.append((checkpoint.size, head.receipt))

        return run_deliveries

    def verify_receipts(self) -> None:
        while self._receipts:
            size, note = self._receipts.pop()
            receipt = parse_statement(note, Receipt).verify_signer(self._chain.enrolment.mirror.key)
            expected = (self._chain.roster.origin, size, self._log.tree.compute_root(size).hex())
            if (receipt.origin, receipt.size, receipt.root) != expected:
                raise RuntimeError(f"the receipt is of another tree: {receipt}")

    def list_files(self) -> list[tuple[str, str]]:
        """Return the shard and the SHA-256 of each adapter."""
        return [(self._chain.enrolment.mirror.shard, file.sha256) for file, _ in self._files.values()]

    def create_file(self, size_bytes: int) -> tuple[PayloadFile, memoryview]:
        return describe_payload(payload := create_payload(size_bytes)), payload

    def _append_adapter(self) -> None:
        log = self._log
        charge = log.ledger.get_schedule().charges[ADAPTER_QUERY_NAME]
        window = START_DATE - datetime.timedelta(days=self._release_count // len(self._queries))
        entry = log.build_release_entry(ADAPTER_QUERY_NAME, window)
        file, _ = self._files[log.ledger.size] = self.create_file(charge.payload_size_bytes)
        log.append_leaf(entry.build_file_leaf(file))

    async def _deliver_files(self, head: shard.MirrorHead) -> shard.MirrorHead:
        """Retry like `FileDeliverer`, which asks for the missing chunks after a failure."""
        backoff, missing = Backoff(self._random), None
        while head.receipted_size is not None:
            with contextlib.suppress(UnavailableError):
                self._later_head = None
                uploads = [
                    FileUpload(
                        self._files[index][0].chunk_count, functools.partial(self._send_range, index), missing
                    )
                    for index in head.missing_indexes
                ]
                if uploads:
                    await self._outbound.deliver_files(self._chain.enrolment.mirror, uploads, lambda: None)
                head = self._later_head or await self._outbound.fetch_mirror_head(0, self._chain)
            if head.receipted_size is not None:
                missing = ()
                await backoff.wait_after_failure()
        return head

    async def _send_range(self, index: int, chunks: range, route: RangeRoute) -> list[int]:
        file, payload = self._files[index]
        data = bytes(payload[file.locate_chunks(chunks)])
        chunk_range = ChunkRange(0, index, 0, chunks.start, data, file.get_chunk_digests(chunks))
        reply = await self._outbound.send_chunks(self._chain.enrolment.mirror, chunk_range, route)
        self._later_head = reply.head or self._later_head
        return reply.indexes

    def _append_releases(self, release_count: int, witness_count: int) -> tuple[int, Note]:
        """Return the size of the log at the previous call, and its new checkpoint."""
        log, now = self._log, int(time.time())
        for _ in range(release_count):
            age_days, index = divmod(self._release_count, len(self._queries))
            window = START_DATE - datetime.timedelta(days=age_days)
            log.append_leaf(log.build_release(self._queries[index], window))
            self._release_count += 1
        note = parse_note(log.sign_checkpoint([now] * 2, [now] * witness_count))
        verify_signatures(note, self._chain.roster.signer_keys)  # As a leader does when it collects them.
        start, self._prepared_size = self._prepared_size, log.ledger.size
        return start, note

    async def _collect_cosignatures(self, start: int, state, note: Note) -> Note:
        """Retry like `Publisher`."""
        backoff = Backoff(self._random)
        while True:
            with contextlib.suppress(UnavailableError):
                return await self._witnesses.collect_cosignatures(state, note, state.size)
            await backoff.wait_after_failure()

    async def _deliver_leaves(self, start: int, checkpoint: StoreCheckpoint) -> shard.MirrorHead:
        """Retry like `Deliverer`, which reads the mirror's head after a failure."""
        backoff, needs_head = Backoff(self._random), False
        frontier = read_frontier(start, self._log.tree.read_subtree)
        leaves = self._log.leaves[start : checkpoint.size]
        while True:
            with contextlib.suppress(UnavailableError):
                if needs_head:
                    head = await self._outbound.fetch_mirror_head(0, self._chain)
                    if head.size == checkpoint.size:
                        return head
                return await self._outbound.send_leaves(frontier, leaves, checkpoint)
            needs_head = True
            await backoff.wait_after_failure()

    async def _recheck_forever(self) -> None:
        """Follow a gate's timer from a random time of its day, because each night restarts that timer."""
        start_seconds, idle_seconds = self._random.uniform(0, SECONDS_PER_DAY), 0.0
        while True:
            delay_seconds = draw_recheck_seconds(idle_seconds, DEFAULT_RECHECK_INTERVAL_SECONDS, self._random)
            if (idle_seconds := idle_seconds + delay_seconds) < start_seconds:
                continue
            await asyncio.sleep(min(delay_seconds, idle_seconds - start_seconds))
            with contextlib.suppress(UnavailableError):
                async with self._gate_lock:
                    await self._recheck()
                await self._outbound.fetch_mirror_head(0, self._chain)

    async def _cross_check_forever(self) -> None:
        fraction = self._random.random()
        while True:
            await asyncio.sleep(CROSS_CHECK_INTERVAL_SECONDS * fraction)
            fraction = 1
            await self._cross_check()

    async def _cross_check(self) -> None:
        """Send an auditor's requests about its site's log. Those about the model log are left out."""
        history = SimpleNamespace(
            chain=self._chain,
            anchor=self._chain.anchor,
            copies={},
            newest_copy=None,
            add_chain=lambda _: None,
        )
        await read_witnesses(self._auditor, SimpleNamespace(history=history), QUORUM_TIMEOUT_SECONDS)
        client = self._auditor.get_shard_client(self._chain.enrolment.mirror)
        request = shard.MirrorRequest(roster_notes=self._chain.notes, generation=0)
        with contextlib.suppress(UnavailableError):
            await client.call(shard.READ_MIRROR_HEAD, request, QUORUM_TIMEOUT_SECONDS, is_probe=True)

    def _spawn_task(self, coroutine) -> None:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)


def disable_timers() -> None:
    """Make this process's clients send each request once, with no timeout or hedge."""
    names = {
        "MIN_OVERDUE",
        "LIVE_SERVER_OVERDUE",
        "CALL_TIMEOUT",
        "MAX_CALL",
        "QUORUM_TIMEOUT",
    }
    for module_name, module in sys.modules.items():
        if module_name.startswith(("egressgate.", __name__)):
            for name in vars(module).keys() & {f"{name}_SECONDS" for name in names}:
                setattr(module, name, BASELINE_TIMEOUT_SECONDS)
