"""One seed of a shard on which one site erases random windows and sets a retention period, under faults."""

import asyncio
import contextlib
import datetime
import random
from collections import Counter
from unittest import mock

from egressgate.api import shard
from egressgate.api.erasure import READ_ERASURE
from egressgate.errors import NotFoundError, UnavailableError
from egressgate.ledger.commands import Erase, SetRetention
from egressgate.ledger.erasure import ErasureStatement
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.statement import parse_statement
from egressgate.shard.payload_remover import PayloadRemover
from tests.simulation.mutation_registry import MutationRegistry
from tests.simulation.nemesis import Nemesis
from tests.simulation.outcome import RunSummary
from tests.simulation.runtime.host import Host
from tests.simulation.runtime.loop import run_simulation
from tests.simulation.shard.fleet import SimulatedShard, create_shard_domain
from tests.simulation.small_chunks import CHUNK_SIZE_BYTES, use_small_chunks
from tests.simulation.system.checks import require
from tests.simulation.system.schedule import forbid_error_logs
from tests.support.site_log import SiteLogBuilder

STEP_COUNT = 20
RETENTION_DAYS = 12


def has_bytes(host: Host, data: bytes) -> bool:
    """Search what a process reads, what a power loss leaves, and deleted files that it may bring back."""
    drive = host.drive
    files = [*drive.files.values(), *(stored for _, stored in drive.unsynced_links.values() if stored)]
    return any(data in each.content or data in each.durable for each in files) or any(
        data in image for image in drive.databases.values()
    )


def _split_payload(payload: bytes) -> list[bytes]:
    return [
        payload[offset : offset + CHUNK_SIZE_BYTES] for offset in range(0, len(payload), CHUNK_SIZE_BYTES)
    ]


class ErasingSite:
    """A site with one small payload and one file each night. It resends erased payloads, unlike a gate."""

    def __init__(self, simulated: SimulatedShard, slot: int) -> None:
        self.log = SiteLogBuilder(f"site-{slot:04}", slot).activate_format().enable_releases(epsilon="1e6")
        self.origin = self.log.ledger.chain.enrolment.origin
        self.payloads: dict[int, tuple[datetime.date, bytes]] = {}  # By index, each with its window.
        self._shard = simulated
        self._random = random.Random(slot)

    @property
    def today(self) -> datetime.date:
        return convert_to_date(self.log.time_seconds)

    def append_night(self) -> None:
        log = self.log
        log.time_seconds += 86_400
        if log.ledger.needs_period(log.time_seconds):
            log.open_period()
        for query, value_count in (("tasks", 1), ("update", 4)):
            values = [self._random.getrandbits(60) for _ in range(value_count)]
            with mock.patch("tests.support.site_log.MAX_INLINE_PAYLOAD_BYTES", 16):
                log.append_leaf(leaf := log.build_release(query, self.today, values, as_file=value_count > 1))
            payload = leaf.payload or log.files[log.ledger.list_files(leaf)[0].sha256]
            self.payloads[log.ledger.size - 1] = self.today, payload

    async def call_shard(self, member_id: int, endpoint, **fields):
        message = endpoint.request_type(roster_notes=self.log.ledger.roster_notes, generation=0, **fields)
        return await self._shard.call_signed(member_id, endpoint, message, self.log.replica_keys[0])

    async def deliver_entries(self, member_id: int = 0) -> shard.MirrorHead:
        start = (await self.call_shard(member_id, shard.READ_MIRROR_HEAD)).size
        leaves, checkpoint = self.log.leaves[start:], self.log.sign_checkpoint()
        return await self.call_shard(
            member_id, shard.DELIVER, start=start, leaves=leaves, checkpoint=checkpoint
        )

    async def send_chunks(self, member_id: int, index: int, data: bytes, start: int = 0) -> None:
        await self.call_shard(
            member_id, shard.DELIVER_CHUNKS, index=index, file_index=0, start=start, data=data
        )

    async def upload_slowly(self, member_id: int) -> None:
        """Send the newest file chunk by chunk, so that later erasures meet grants and writes in progress."""
        index = max(self.payloads)
        chunks = list(enumerate(_split_payload(self.payloads[index][1])))
        with contextlib.suppress(UnavailableError, NotFoundError):
            await self.deliver_entries(member_id)
            for start, chunk in self._random.sample(chunks, len(chunks)):
                await self.send_chunks(member_id, index, chunk, start)
                await asyncio.sleep(self._random.choice((0.1, 2.0)) * self._random.random())

    async def deliver_log(self, member_id: int = 0) -> bool:
        """Return whether the shard has signed a receipt for the whole log."""
        with contextlib.suppress(UnavailableError, NotFoundError):
            head = await self.deliver_entries(member_id)
            for index in head.missing_indexes:
                await self.send_chunks(member_id, index, self.payloads[index][1])
            return head.receipted_size is None and head.size == self.log.ledger.size
        return False

    async def complete_mirror(self, member_id: int = 0) -> None:
        for _ in range(1200):
            if await self.deliver_log(member_id):
                return
            await asyncio.sleep(0.1)
        require(False, "P7-not-stored", f"{self.origin} has no receipt for its whole log")

    async def read_statement(self, member_id: int = 0) -> ErasureStatement | None:
        with contextlib.suppress(UnavailableError):
            if note := (await self.call_shard(member_id, READ_ERASURE)).statement:
                return parse_statement(note, ErasureStatement).body
        return None

    def list_stated_indexes(self, statement: ErasureStatement | None) -> set[int]:
        return {
            index
            for index, (window, _) in self.payloads.items()
            if statement and statement.covers_release((0, index), None, window)
        }

    def list_stored_indexes(self, host: Host) -> set[int]:
        return {index for index, (_, payload) in self.payloads.items() if has_bytes(host, payload[-8:])}

    def list_partly_stored_indexes(self, host: Host) -> set[int]:
        return {
            index
            for index, (_, payload) in self.payloads.items()
            if any(has_bytes(host, chunk) for chunk in _split_payload(payload))
        }

    async def wait_for_removal(self, erased_indexes: set[int]) -> None:
        """Wait until a statement names exactly those, and every running replica holds exactly the others."""
        expected = self.payloads.keys() - erased_indexes
        for _ in range(120):
            stored = [self.list_stored_indexes(host) for host in self._shard.hosts if host.is_running]
            kept = [self.list_partly_stored_indexes(host) for host in self._shard.hosts if host.is_running]
            stated = self.list_stated_indexes(await self.read_statement())
            if stated == erased_indexes and all(each == expected for each in stored + kept):
                return
            await asyncio.sleep(1)
        require(all(each >= expected for each in stored), "retained-payload-lost", f"{self.origin}: {stored}")
        require(all(each == expected for each in kept), "erased-payload-kept", f"{self.origin}: {kept}")
        require(False, "wrong-statement", f"it names {sorted(stated)}, not {sorted(erased_indexes)}")


class ErasureSchedule:
    def __init__(self, seed: int) -> None:
        self.shard = SimulatedShard(seed, member_count=(3, 3, 5)[seed % 3])
        self.site, self.other_site = self.sites = [ErasingSite(self.shard, slot) for slot in range(2)]
        self.erased_indexes: set[int] = set()
        self._random = self.shard.world.create_generator()
        self._counts: Counter[str] = Counter()

    async def deliver_nights(self, night_count: int) -> None:
        for _ in range(night_count):
            for site in self.sites:
                site.append_night()
                await site.complete_mirror()

    def append_erasure(self, first_age_days: int, last_age_days: int) -> None:
        first, last = (self.site.today - datetime.timedelta(days) for days in (first_age_days, last_age_days))
        self.site.log.append_command(Erase(first_window=first, last_window=last))
        self._expect_erasure(first, last)

    async def check_disks(self) -> None:
        for site, erased_indexes in ((self.site, self.erased_indexes), (self.other_site, set())):
            await site.complete_mirror()
            await site.wait_for_removal(erased_indexes)

    async def run_schedule(self) -> RunSummary:
        await self.shard.start_hosts()
        nemesis, clients = Nemesis(self.shard.world, [create_shard_domain(self.shard.hosts)]), []
        retention_step = self._random.randrange(STEP_COUNT)
        for step in range(STEP_COUNT):
            for site in self.sites:
                site.append_night()
            if step == retention_step:
                self.site.log.append_command(SetRetention(days=RETENTION_DAYS))
            if self._random.random() < 0.3:
                self.append_erasure((age_days := self._random.randrange(4)) + 1, age_days)
            upload = self._random.choice((self.site.deliver_log, self.site.upload_slowly))
            for operation in (upload, self.other_site.deliver_log, self._check_statement):
                clients.append(asyncio.create_task(operation(self._random.randrange(len(self.shard.hosts)))))
            await asyncio.sleep(self._random.uniform(0, 0.2))
            if self._random.random() < 0.6:
                nemesis.inject_fault()
            await asyncio.sleep(self._random.choice((0.1, 2.0)) * self._random.random())
        await asyncio.gather(*clients)
        nemesis.heal_faults()
        self._expect_erasure(datetime.date.min, self.site.today - datetime.timedelta(RETENTION_DAYS + 1))
        await self.check_disks()
        return RunSummary(self.shard.world.compute_run_digest(), self._counts)

    def _expect_erasure(self, first: datetime.date, last: datetime.date) -> None:
        payloads = self.site.payloads.items()
        self.erased_indexes.update(index for index, (window, _) in payloads if first <= window <= last)

    async def _check_statement(self, member_id: int) -> None:
        host = self.shard.hosts[member_id]
        program = host.program
        stated = self.site.list_stated_indexes(await self.site.read_statement(member_id))
        if stated and host.is_running and host.program is program:  # Otherwise it may have been restored.
            self._counts["statements"] += 1
            kept = stated & self.site.list_partly_stored_indexes(host)
            require(not kept, "statement-before-removal", f"{host.name} holds the payloads {sorted(kept)}")


def run_erasure_seed(seed: int) -> RunSummary:
    async def run_schedule() -> RunSummary:
        with forbid_error_logs():
            return await ErasureSchedule(seed).run_schedule()

    with use_small_chunks():
        return run_simulation(run_schedule())


MUTATIONS = MutationRegistry()
MUTATIONS.add_mutation("statement-before-removal", (PayloadRemover, "_compact_log", mock.AsyncMock()))
