"""One seed of a shard with payload files: whole, early and aborted uploads at any replica, under faults."""

import asyncio
import contextlib
import datetime
from collections import Counter
from unittest import mock

from egressgate.api import shard
from egressgate.errors import NotFoundError, UnavailableError
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.commands import Receipt
from egressgate.ledger.statement import parse_statement
from egressgate.shard import file_quorum
from egressgate.shard.site_access import AuthorizedRead, SiteAccess
from egressgate.shard.snapshot import Snapshot
from tests.simulation.mutation_registry import MutationRegistry
from tests.simulation.nemesis import Nemesis
from tests.simulation.outcome import RunSummary
from tests.simulation.runtime.loop import run_simulation
from tests.simulation.shard.fleet import Branch, SimulatedShard, create_shard_domain
from tests.simulation.small_chunks import use_small_chunks
from tests.simulation.system.checks import require
from tests.simulation.system.schedule import forbid_error_logs
from tests.support.site_log import START_DATE, SiteLogBuilder

STEP_COUNT = 40
NIGHT_COUNT = 16
LOST_NIGHT = 3


class FileSchedule:
    def __init__(self, seed: int) -> None:
        self.shard = SimulatedShard(seed, member_count=(3, 3, 5)[seed % 3])
        self._random = self.shard.world.create_generator()
        self._domain = create_shard_domain(self.shard.hosts)
        self._domain.has_recovered = lambda _: False  # So `lost_hosts` has each member that ever lost data.
        self._nemesis = Nemesis(self.shard.world, [self._domain])
        self.range_length = 3  # In `complete_mirror`. Each file has three chunks.
        self._counts: Counter[str] = Counter()
        self._size = self._sent_size = self._receipted_size = 0
        log, checkpoints, self._files = (
            SiteLogBuilder().activate_format().enable_releases(epsilon="1e6"),
            {},
            {},
        )
        for night in range(NIGHT_COUNT):
            log.time_seconds += 86_400
            with mock.patch("tests.support.site_log.MAX_INLINE_PAYLOAD_BYTES", 16):
                log.append_night(START_DATE + datetime.timedelta(days=night), as_files=True)
            [file] = log.ledger.list_files(log.leaves[-1])
            if night == LOST_NIGHT:
                log.append_loss(log.ledger.size - 1)
            else:
                self._files[log.ledger.size - 1] = file, log.files[file.sha256]
            checkpoints[log.ledger.size] = log.sign_checkpoint(), log.ledger.roster_notes
        key = log.replica_keys[0]
        self.branch = Branch(log.ledger.chain.enrolment.origin, log.leaves, checkpoints, key, key, 0)

    async def run_schedule(self) -> RunSummary:
        await self.shard.start_hosts()
        clients = []
        for _ in range(STEP_COUNT):
            for operation in self._random.choices(
                (self.deliver_entries, self._upload_file, self.read_head), (2, 4, 2), k=6
            ):
                clients.append(asyncio.create_task(self._run_client(operation)))
            if self._random.random() < 0.5:
                self._nemesis.inject_fault()
            await asyncio.sleep(self._random.choice((0.002, 0.1, 2.0)) * self._random.random())
        await asyncio.gather(*clients)
        self._counts["receipted files"] = sum(index < self._receipted_size for index in self._files)
        self._nemesis.heal_faults()
        await self.complete_mirror(len(self.branch.leaves))
        return RunSummary(self.shard.world.compute_run_digest(), self._counts)

    async def complete_mirror(self, size: int) -> None:
        """Send only what the shard asks for, until it signs for `size`. Then await the repair."""
        for _ in range(10 * NIGHT_COUNT):
            with contextlib.suppress(UnavailableError):
                head = await (self.deliver_entries(0) if self._size < size else self.read_head(0))
                if head.size == size and head.receipted_size is None:
                    break
                for index in head.missing_indexes:
                    require(index in self._files, "lost-file-awaited", f"the shard asks for file {index}")
                    chunks = range(self._files[index][0].chunk_count)
                    for start in chunks[:: self.range_length]:
                        await self.send_chunks(0, index, chunks[start : start + self.range_length])
            await asyncio.sleep(0.2)
        require(self._receipted_size == size, "P7-not-stored", f"the receipts end at {self._receipted_size}")
        for _ in range(120):
            if all(
                len(self._list_holders(index)) == len(self.shard.hosts)
                for index in self._files
                if index < size
            ):
                return
            await asyncio.sleep(1)
        require(False, "P7-no-repair", "a replica lacks a file after healing")

    async def deliver_entries(self, member_id: int) -> shard.MirrorHead:
        end = next((size for size in self.branch.sizes if size > self._size), self._size)
        self._sent_size = max(self._sent_size, end)
        return self._check_head(await self.shard.deliver_range(member_id, self.branch, self._size, end))

    async def read_head(self, member_id: int) -> shard.MirrorHead:
        return self._check_head(await self.shard.read_head(member_id, self.branch))

    async def send_chunks(self, member_id: int, index: int, chunks: range) -> None:
        file, payload = self._files[index]
        message = shard.ChunkDelivery(
            roster_notes=self.branch.build_request().roster_notes,
            generation=0,
            index=index,
            file_index=0,
            start=chunks.start,
            data=payload[file.locate_chunks(chunks)],
        )
        reply = await self.shard.call_signed(member_id, shard.DELIVER_CHUNKS, message, self.branch.key)
        self._counts["aborted uploads"] += bool(reply.indexes)
        entry = self.branch.leaves[index].entry
        holders = {
            host.name
            for host in self.shard.hosts
            if any(entry in each.durable for each in host.drive.files.values())
        }
        self._require_majority(holders, "chunks-before-entry", index)

    async def _run_client(self, operation) -> None:
        await asyncio.sleep(self._random.uniform(0, 0.01))
        with contextlib.suppress(UnavailableError, NotFoundError):
            await operation(self._random.randrange(len(self.shard.hosts)))

    async def _upload_file(self, member_id: int) -> None:
        if indexes := [index for index in self._files if self._receipted_size <= index < self._sent_size]:
            chunks = self._random.choice((range(3), range(3), range(2), range(2, 3), range(0)))
            await self.send_chunks(member_id, self._random.choice((*indexes[:3], indexes[-1])), chunks)

    def _check_head(self, head: shard.MirrorHead) -> shard.MirrorHead:
        size = parse_statement(head.receipt, Receipt).body.size if head.receipt else 0
        require(size in (0, *self.branch.sizes), "receipt", f"size {size} has no witnessed checkpoint")
        self._size, self._receipted_size = max(self._size, head.size), max(self._receipted_size, size)
        for index in self._files:
            if index < size:
                self._require_majority(self._list_holders(index), "receipt-without-file", index)
        return head

    def _list_holders(self, index: int) -> set[str]:
        file, payload = self._files[index]
        return {
            host.name
            for host in self.shard.hosts
            for path, stored in host.drive.files.items()
            if path.endswith(file.name) and stored.durable == payload
        }

    def _require_majority(self, holders: set[str], check: str, index: int) -> None:
        is_majority = len(holders | self._domain.lost_hosts.keys()) > len(self.shard.hosts) // 2
        require(is_majority, check, f"only {sorted(holders)} have synced that of leaf {index}")


def run_file_seed(seed: int) -> RunSummary:
    async def run_schedule() -> RunSummary:
        with forbid_error_logs():
            return await FileSchedule(seed).run_schedule()

    with use_small_chunks():
        return run_simulation(run_schedule())


MUTATIONS = MutationRegistry()
_select_sizes = file_quorum.select_sizes
_authorize_read = SiteAccess.authorize_read


async def read_own_mirror_for_chunks(access: SiteAccess, request, signer, **options) -> AuthorizedRead:
    if not isinstance(request, shard.ChunkDelivery):
        return await _authorize_read(access, request, signer, **options)
    access._replica.log.require_loaded()
    chain = verify_chain(request.roster_notes)
    snapshot = access._store.get_snapshot(chain.enrolment.origin)
    return AuthorizedRead(snapshot, snapshot.find_mirror(chain.roster.origin), chain, (), True)


MUTATIONS.add_mutation("chunks-before-entry", (SiteAccess, "authorize_read", read_own_mirror_for_chunks))
MUTATIONS.add_mutation(
    "receipt-without-file", (file_quorum, "select_sizes", lambda votes, _: _select_sizes(votes, 1))
)
MUTATIONS.add_mutation("lost-file-awaited", (Snapshot, "is_file_needed", lambda *_: True))
