"""One seed of the whole system with payload files, which faults also delete from some or all disks."""

import asyncio
import base64
import contextlib
import functools
import hashlib
import re
from unittest.mock import patch

import msgspec

from egressgate.ledger.log_state import Leaf
from egressgate.node import payload_store
from egressgate.raft.storage import ENTRY_FILE_NAME
from egressgate.signedlog import file_repair, orphan_files
from tests.history.events import inflate_body
from tests.simulation.outcome import RunSummary, ViolationError
from tests.simulation.runtime.disk import StoredFile
from tests.simulation.runtime.host import Host
from tests.simulation.runtime.loop import wait_until
from tests.simulation.small_chunks import CHUNK_SIZE_BYTES, use_small_chunks
from tests.simulation.system.checks import require
from tests.simulation.system.clients import HEALED_TIMEOUT_SECONDS, SiteClients
from tests.simulation.system.schedule import Format3Schedule, run_system_seed

_FILE_PATTERN = re.compile(
    rb'"payload_sha256":"(\w+)"[^{]*"file":\{"size_bytes":(\d+),"chunk_digests":"(.*?)"'
)


def list_file_names(data: bytes) -> list[str]:
    """Return the name on disk of the file of each release entry in `data`."""
    return [
        hashlib.sha256(b"/".join((size, base64.b64decode(digests), digest))).hexdigest()
        for digest, size, digests in _FILE_PATTERN.findall(data)
    ]


def list_paths(host: Host, name: str) -> list[str]:
    return [path for path in host.drive.files if name in path]


def find_durable_file(host: Host, name: str) -> StoredFile | None:
    unsynced_paths = {path for path, _ in host.drive.unsynced_links.values()}
    paths = (path for path in list_paths(host, name) if path.endswith(name) and path not in unsynced_paths)
    return next((stored for stored in map(host.drive.files.get, paths) if not stored.unsynced), None)


class FileSchedule(Format3Schedule):
    def __init__(self, seed: int, cleanup: contextlib.ExitStack) -> None:
        super().__init__(seed, cleanup)
        self._gates = {host.name: host for site in self.deployment.sites for host in site.hosts}
        # The keys and members of these four are file names.
        self._payloads: dict[str, bytes] = {}  # Of every draw that a gate has stored.
        self._sent_names: set[str] = set()
        self._destroyed_names: set[str] = set()  # Deleted from every replica of their gate.
        self._spared_copies: dict[str, list[tuple[Host, StoredFile]]] = {}  # On shards, at that time.
        for host in self._gates.values():
            drive = host.drive
            drive.observe_append = functools.partial(self._observe_append, host, drive.observe_append)
            drive.observe_sync = functools.partial(self._observe_sync, host, drive.observe_sync)
            drive.observe_deletion = functools.partial(self._observe_deletion, host)
        network = self.world.network
        network.request_observers.append(lambda source, _, request: self._observe_body(source, request))
        network.response_observers.append(lambda _, server, __, reply: self._observe_body(server, reply))

    def _report_violation(self, check: str, detail: str) -> None:
        """Raise outside the node, which could catch the error."""
        asyncio.get_running_loop().call_soon(
            require, False, check, detail, context=self.world.network.context
        )

    def _observe_append(self, host: Host, observe_next, path: str, data: bytes) -> None:
        observe_next(path, data)
        for name in list_file_names(data) if path == ENTRY_FILE_NAME else ():
            has_source = any(self._holds_payload(each, name) for each in self._gates.values())
            if has_source and name not in self._destroyed_names and not find_durable_file(host, name):
                self._report_violation("entry-without-file", f"{host.name} appended the entry of {name}")

    def _observe_sync(self, host: Host, observe_next, path: str) -> None:
        observe_next(path)
        if path.endswith(payload_store.PARTIAL_SUFFIX) and path in host.drive.files:
            self._payloads.setdefault(re.split("[/.]", path)[1], bytes(host.drive.files[path].content))

    def _observe_deletion(self, host: Host, path: str) -> None:
        log = bytes(host.drive.files[ENTRY_FILE_NAME].content)
        with contextlib.suppress(ValueError):  # A flipped bit can make the digests unreadable.
            if any(name in path for name in list_file_names(log)):
                self._report_violation("logged-file-deleted", f"{host.name} deleted {path}")

    def _observe_body(self, sender: str, message) -> None:
        if sender in self._gates:
            body = inflate_body(message.headers.items(), message.body)
            for name, payload in self._payloads.items():
                if (
                    payload[:CHUNK_SIZE_BYTES] in body
                    or payload[CHUNK_SIZE_BYTES : 2 * CHUNK_SIZE_BYTES] in body
                ):
                    self._sent_names.add(name)

    def _holds_payload(self, host: Host, name: str) -> bool:
        return (stored := find_durable_file(host, name)) is not None and stored.content == self._payloads[
            name
        ]

    async def _run_step(self) -> list[asyncio.Task[None]]:
        if self._payloads and self._random.random() < 0.1:
            self._destroy_file(self._random.choice(list(self._payloads)))
        return await super()._run_step()

    def _destroy_file(self, name: str) -> None:
        """Exceed the fault bound for one file, at its gate and sometimes also at its shard."""
        shards = self.deployment.shard_hosts
        hosts = [*self._gates.values(), *(shards if self._random.random() < 0.5 else ())]
        self.world.trace_event(f"deleting {name} from {len(hosts)} hosts")
        for host in hosts:
            if paths := list_paths(host, name):
                self.deployment.has_shard_lost_file |= host in shards
                host.cut_power()
                for path in {*paths, *list_paths(host, name)}:
                    host.drive.link_file(path, None)
                host.start_process()
        self._destroyed_names.add(name)
        self._spared_copies[name] = [
            (host, stored) for host in shards if (stored := find_durable_file(host, name))
        ]

    async def _fetch_leaves(self, site: SiteClients) -> list[Leaf]:
        """Wait until every replica has each file, or its loss is logged."""
        hosts = site.site.hosts

        def is_repaired() -> bool:
            return all(
                log.is_loaded
                and (log.is_payload_lost(0, leaf.leaf_index) or self._holds_payload(host, leaf.files[0].name))
                for host in hosts
                for log in [host.program.log]
                for leaf in log.store.files.leaves
            )

        try:
            await wait_until(is_repaired, HEALED_TIMEOUT_SECONDS)
        except TimeoutError:
            raise ViolationError("file-not-repaired", site.site.name) from None
        leaves = await super()._fetch_leaves(site)
        entries = [msgspec.json.decode(leaf.entry) for leaf in leaves]
        for entry in entries:
            if entry["type"] == "payload-lost":
                self._check_loss(site, entry["index"], *list_file_names(leaves[entry["index"]].entry))
        await wait_until(lambda: all(host.program.log.store.state.size >= len(leaves) for host in hosts))
        spends = {host.program.log.store.state.lifetime_rho for host in hosts}
        require(spends == {sum(entry.get("rho", 0) for entry in entries)}, "spend-refunded", f"{spends}")
        self._sent_names -= {name for leaf in leaves for name in list_file_names(leaf.entry)}
        self.deployment.file_payloads = {
            hashlib.sha256(data).hexdigest(): data for data in self._payloads.values()
        }
        return leaves

    def _check_loss(self, site: SiteClients, index: int, name: str) -> None:
        is_acknowledged = any(index == each for each, _ in self._history.releases[site.site.name])
        has_copy = any(
            find_durable_file(host, name) is stored and self._holds_payload(host, name)
            for host, stored in self._spared_copies.get(name, ())
        )
        is_justified = not has_copy and (name in self._destroyed_names or not is_acknowledged)
        require(is_justified, "needless-loss", f"entry {index} of {site.site.name}")

    async def _check_history(self) -> RunSummary:
        summary = await super()._check_history()
        require(not self._sent_names, "unlogged-file-sent", f"{sorted(self._sent_names)}")
        summary.counts.update(
            {"stored files": len(self._payloads), "destroyed files": len(self._destroyed_names)}
        )
        return summary


def run_file_seed(seed: int) -> RunSummary:
    """Sweeps and scrubs are frequent, so that they meet the faults."""
    with (
        use_small_chunks(),
        patch.object(orphan_files, "SWEEP_INTERVAL_SECONDS", 0.1),
        patch.object(payload_store, "TRANSFER_IDLE_SECONDS", (0.0, 600.0)[seed % 3 == 0]),
        patch.object(file_repair, "MIN_SCRUB_INTERVAL_SECONDS", 0.5),
    ):
        return run_system_seed(seed, FileSchedule)
