"""One seed of a shard with an object store: uploads, erasures and reads, under faults of both.

In half of the seeds the replicas start on their disks, and get `payload_uri` one at a time.
"""

import asyncio
import contextlib
import sys
from collections import Counter
from unittest import mock

from egressgate.api import shard
from egressgate.api.vendor import READ_SITE_CHUNKS, SiteChunksRequest
from egressgate.errors import NotFoundError, UnavailableError
from egressgate.ledger.commands import Erase, Receipt
from egressgate.ledger.payload_file import PayloadFile
from egressgate.ledger.statement import parse_statement
from egressgate.shard import object_remover
from egressgate.shard.disk_store import compute_directory_name
from egressgate.shard.object_exchange import ObjectExchanger, PartAcceptance
from egressgate.shard.object_keys import ObjectPart, build_leaf_label, parse_key
from egressgate.shard.object_registry import MANIFEST_SUFFIX, ObjectRegistry
from egressgate.shard.timing import STORE_TIMEOUT_SECONDS
from tests.simulation.mutation_registry import MutationRegistry
from tests.simulation.nemesis import Nemesis
from tests.simulation.outcome import RunSummary
from tests.simulation.runtime.host import Host
from tests.simulation.runtime.loop import run_simulation
from tests.simulation.runtime.object_store import FakeObjectClient, FakeObjectStore
from tests.simulation.shard.erasure_schedule import ErasingSite, has_bytes
from tests.simulation.shard.fleet import SimulatedShard, create_shard_domain
from tests.simulation.small_chunks import use_small_chunks
from tests.simulation.system.checks import require
from tests.simulation.system.schedule import forbid_error_logs

STEP_COUNT = 24
REMOVAL_INTERVAL_SECONDS = 30.0
RANGES = (range(3), range(2), range(1, 3), range(1), range(1, 2), range(2, 3), range(0))


class StoreSchedule:
    def __init__(self, seed: int) -> None:
        self.shard = SimulatedShard(seed, member_count=(3, 3, 5)[seed % 3])
        self.site = ErasingSite(self.shard, 0)
        self.store = FakeObjectStore(self.shard.world.create_generator())
        self.store.on_deletion = lambda _: self._check_receipted_chunks("accepted-object-deleted")
        self._random = self.shard.world.create_generator()
        self._domain = create_shard_domain(self.shard.hosts)
        self._domain.has_recovered = lambda _: False  # So `lost_hosts` has each member that ever lost data.
        self._directory = f"shard-0/{compute_directory_name(self.site.origin)}"
        self._counts: Counter[str] = Counter()
        self._files: dict[int, PayloadFile] = {}  # By index, as are the sets.
        self._erased_indexes: set[int] = set()
        self._damaged_indexes: set[int] = set()
        self._receipted_size = 0
        self._is_moving = seed % 2 == 1
        for host in () if self._is_moving else self.shard.hosts:
            host.object_client = FakeObjectClient(self.store, "shard-0")

    async def run_schedule(self) -> RunSummary:
        await self.shard.start_hosts()
        nemesis, clients = Nemesis(self.shard.world, [self._domain]), []
        operations = (self._deliver_entries, self._upload_range, self._read_file, self._check_statement)
        for _ in range(STEP_COUNT):
            self._extend_log()
            for operation in self._random.choices(operations, (3, 8, 2, 1), k=10):
                clients.append(asyncio.create_task(self._run_client(operation)))
            await asyncio.sleep(self._random.uniform(0, 0.02))
            if self._random.random() < 0.4:
                nemesis.inject_fault()
            self._inject_store_faults()
            await asyncio.sleep(self._random.choice((0.1, 2.0)) * self._random.random())
        await asyncio.gather(*clients)
        self._counts["receipted files"] = sum(index < self._receipted_size for index in self._files)
        self.store.fault = None
        for host in self.shard.hosts:
            self._set_payload_uri(host)
        nemesis.heal_faults()
        await self._check_final_state()
        return RunSummary(self.shard.world.compute_run_digest(), self._counts)

    def _extend_log(self) -> None:
        site = self.site
        if not self._files or self._random.random() < 0.5:
            site.append_night()
            [self._files[site.log.ledger.size - 1]] = site.log.ledger.list_files(site.log.leaves[-1])
        if self._random.random() < 0.15:
            window = site.payloads[index := self._random.choice(list(self._files)[-3:])][0]
            site.log.append_command(Erase(first_window=window, last_window=window))
            self._erased_indexes.add(index)

    def _inject_store_faults(self) -> None:
        if self._random.random() < 0.3:
            self.store.fault = self._random.choice((None, None, None, None, "down", "flaky", "full", "slow"))
            self.shard.world.trace_event(f"the store's fault is {self.store.fault}")
        if self._is_moving and self._random.random() < 0.3:
            self._set_payload_uri(self._random.choice(self.shard.hosts))
        if self._random.random() < 0.05 and (parts := self._list_parts()):
            key, index, _ = self._random.choice(parts)
            self.shard.world.trace_event(f"damaging {key}")
            self._damaged_indexes.add(index)
            data = self.store.objects.pop(key)
            if (damaged := self._random.choice((None, b"", data[:-1], bytes(len(data))))) is not None:
                self.store.objects[key] = damaged

    def _set_payload_uri(self, host: Host) -> None:
        if host.object_client is None:
            self.shard.world.trace_event(f"setting payload_uri on {host.name}")
            host.object_client = FakeObjectClient(self.store, "shard-0")
            if host.is_running:
                host.start_process()

    async def _run_client(self, operation) -> None:
        await asyncio.sleep(self._random.uniform(0, self._random.choice((0.002, 0.2))))
        with contextlib.suppress(UnavailableError, NotFoundError):
            await operation(self._random.randrange(len(self.shard.hosts)))

    async def _deliver_entries(self, member_id: int) -> shard.MirrorHead:
        head = await self.site.deliver_entries(member_id)
        size = parse_statement(head.receipt, Receipt).body.size if head.receipt else 0
        self._receipted_size = max(self._receipted_size, size)
        self._check_receipted_chunks("receipt-without-objects")
        for index in self._list_receipted_indexes():
            names = self._list_holders(index) | self._domain.lost_hosts.keys()
            is_majority = len(names) > len(self.shard.hosts) // 2
            require(is_majority, "receipt-without-manifest", f"only {sorted(names)} have synced leaf {index}")
        return head

    async def _upload_range(self, member_id: int) -> None:
        indexes = [index for index in self._files if index >= self._receipted_size] or list(self._files)
        index, chunks = self._random.choice((*indexes[:2], indexes[-1])), self._random.choice(RANGES)
        await self.site.send_chunks(member_id, index, self._get_chunks(index, chunks), chunks.start)

    async def _read_file(self, member_id: int, index: int | None = None) -> bytes:
        index = self._random.choice(list(self._files)) if index is None else index
        request = SiteChunksRequest(origin=self.site.origin, generation=0, index=index, start=0, end=3)
        was_receipted = index < self._receipted_size
        data = (await self.shard.call_as_operator(member_id, READ_SITE_CHUNKS, request)).data
        may_be_empty = not was_receipted or index not in self._list_receipted_indexes()
        is_right = data == self._get_chunks(index, range(3)) or (may_be_empty and not data)
        require(is_right, "wrong-read", f"member {member_id} returns {data!r} for leaf {index}")
        self._counts["reads"] += bool(data)
        return data

    async def _check_statement(self, member_id: int) -> None:
        """A late write may follow a statement, so this checks the objects that preceded the erasure."""
        stored = {key: index for key, index, _ in self._list_parts() if index not in self._erased_indexes}
        await asyncio.sleep(4)
        host = self.shard.hosts[member_id]
        has_store = host.object_client is not None
        stated = self.site.list_stated_indexes(await self.site.read_statement(member_id))
        if stated and has_store:
            self._counts["statements"] += 1
            kept = [key for key, index in stored.items() if index in stated and key in self.store.objects]
            require(not kept, "statement-before-removal", f"the store has {kept}")

    async def _check_final_state(self) -> None:
        retained_indexes = self._files.keys() - self._erased_indexes
        await asyncio.sleep(2 * STORE_TIMEOUT_SECONDS)
        for attempt in range(100):
            with contextlib.suppress(UnavailableError):
                head = await self._deliver_entries(0)
                for index in head.missing_indexes:
                    is_lost = index in self._list_receipted_indexes()
                    require(not is_lost, "stored-file-requested", f"the shard asks for leaf {index} again")
                    await self._send_missing_chunks(index)
                member_id = attempt % len(self.shard.hosts)
                is_readable = all(
                    [await self._read_file(member_id, index) for index in sorted(retained_indexes)]
                )
                if is_readable and head.receipted_size is None and head.size == self.site.log.ledger.size:
                    break
            await asyncio.sleep(1)
        else:
            require(False, "P7-not-stored", "a file has no receipt or cannot be read")
        await asyncio.sleep(10)  # Every replica has removed the erased objects once.
        for index in self._erased_indexes:  # A worker that was paused until now writes, and then dies.
            window, file = self.site.payloads[index][0], self._files[index]
            part = ObjectPart(0, 3, 1, build_leaf_label(0, index, (window, window)))
            self.store.objects[part.build_key(self._directory, file.name)] = self._get_chunks(index, range(3))
        await asyncio.sleep(REMOVAL_INTERVAL_SECONDS + 10)
        kept = [key for key, index, _ in self._list_parts() if index in self._erased_indexes]
        require(not kept, "erased-object-kept", f"the store has {kept}")
        stated = self.site.list_stated_indexes(await self.site.read_statement())
        require(stated >= self._erased_indexes, "wrong-statement", f"it names only {sorted(stated)}")
        for index in self._files:
            if index in retained_indexes and index not in self._damaged_indexes:
                holders = self._list_holders(index)
                require(len(holders) == len(self.shard.hosts), "P7-no-repair", f"{holders} have leaf {index}")
            for host in self.shard.hosts:
                chunks = [self._get_chunks(index, range(start, start + 1)) for start in range(3)]
                stored = [each.content for each in host.drive.files.values()]
                is_moved = not any(chunk in content for chunk in chunks for content in stored)
                require(is_moved, "file-not-moved", f"{host.name} has chunks of leaf {index}")

    async def _send_missing_chunks(self, index: int) -> None:
        probe = await self.site.call_shard(
            0, shard.DELIVER_CHUNKS, index=index, file_index=0, start=0, data=b""
        )
        for start in probe.indexes:
            await self.site.send_chunks(0, index, self._get_chunks(index, range(start, start + 1)), start)

    def _get_chunks(self, index: int, chunks: range) -> bytes:
        return self.site.payloads[index][1][self._files[index].locate_chunks(chunks)]

    def _list_parts(self) -> list[tuple[str, int, ObjectPart]]:
        parsed = ((key, parse_key(self._directory, key)) for key in self.store.list_payload_keys())
        return [(key, item.leaf_index, item.part) for key, item in parsed if item]

    def _list_receipted_indexes(self) -> list[int]:
        """Omit those of which the schedule has erased or damaged something."""
        indexes = self._files.keys() - self._erased_indexes - self._damaged_indexes
        return sorted(index for index in indexes if index < self._receipted_size)

    def _list_holders(self, index: int) -> set[str]:
        name, payload = self._files[index].name, self._get_chunks(index, range(3))
        return {
            host.name
            for host in self.shard.hosts
            for path, stored in host.drive.files.items()
            if (path.endswith(name) and stored.durable == payload)
            or (path.endswith(name + MANIFEST_SUFFIX) and stored.durable)
        }

    def _check_receipted_chunks(self, check: str) -> None:
        stored = {(index, chunk) for _, index, part in self._list_parts() for chunk in part.chunks}
        for index in self._list_receipted_indexes():
            is_stored = all((index, chunk) in stored for chunk in range(3)) or any(
                has_bytes(host, self._get_chunks(index, range(3))) for host in self.shard.hosts
            )
            require(is_stored, check, f"neither the store nor a disk has leaf {index}")


def _shorten_removal_interval() -> contextlib.AbstractContextManager[object]:
    return mock.patch.object(object_remover, "MAX_OBJECT_REMOVAL_INTERVAL_SECONDS", REMOVAL_INTERVAL_SECONDS)


def run_store_seed(seed: int) -> RunSummary:
    async def run_schedule() -> RunSummary:
        with forbid_error_logs():
            return await StoreSchedule(seed).run_schedule()

    with use_small_chunks(), _shorten_removal_interval():
        return run_simulation(run_schedule())


MUTATIONS = MutationRegistry()
_accept_part = ObjectExchanger.accept_part


async def refuse_every_part(exchanger: ObjectExchanger, written, **options) -> PartAcceptance:
    acceptance = await _accept_part(exchanger, written, **options)
    await asyncio.sleep(1)
    return acceptance._replace(is_refused=True)


async def write_unsynced_manifest(registry: ObjectRegistry, name: str, _versions) -> None:
    await registry._directory.write_range(name + MANIFEST_SUFFIX, 0, b"unsynced")


MUTATIONS.add_mutation("accepted-object-deleted", (ObjectExchanger, "accept_part", refuse_every_part))
MUTATIONS.add_mutation(
    "erased-object-kept", (sys.modules[__name__], "_shorten_removal_interval", contextlib.nullcontext)
)
MUTATIONS.add_mutation("file-not-moved", (ObjectRegistry, "delete_disk_chunks", mock.AsyncMock()))
MUTATIONS.add_mutation(
    "receipt-without-manifest", (ObjectRegistry, "_write_manifest", write_unsynced_manifest)
)
