"""Records each payload file that a disk syncs or that leaves a gate, and checks their order."""

import asyncio
import base64
import contextlib
import functools
import hashlib
import math
import re
from collections import defaultdict

import msgspec

from egressgate.api.gate import RELEASE
from egressgate.api.gate_files import UPLOAD_TOTALS
from egressgate.api.shard import DELIVER, DELIVER_CHUNKS
from egressgate.api.vendor import READ_SITE_LOGS
from egressgate.ledger.payload_file import PayloadFile
from egressgate.node.payload_store import PARTIAL_SUFFIX
from egressgate.raft.storage import ENTRY_FILE_NAME
from egressgate.transport.interfaces import Request, Response
from tests.history.events import inflate_body
from tests.simulation.runtime.disk import StoredFile
from tests.simulation.runtime.host import Host
from tests.simulation.runtime.loop import get_loop_seconds
from tests.simulation.small_chunks import CHUNK_SIZE_BYTES
from tests.simulation.system.checks import require
from tests.simulation.system.deployment import Deployment
from tests.simulation.system.recorder import Recorder, parse_claim

_FILE_PATTERN = re.compile(
    rb'"payload_sha256":"(\w+)"[^{]*"file":\{"size_bytes":(\d+),"chunk_digests":"(.*?)"'
)
_LOSS_PATTERN = re.compile(rb'"type":"payload-lost"[^}]*"generation":(\d+),"index":(\d+)')


def list_lost_files(gate: Host, path: str, data: bytes) -> list[PayloadFile]:
    """Return the file of each `payload-lost` entry in `data`, which `gate` appends to `path`."""
    matches = _LOSS_PATTERN.findall(data) if path == ENTRY_FILE_NAME else []
    positions = {(int(generation), int(index)) for generation, index in matches}
    leaves = gate.program.log.store.files.leaves if positions and gate.program.log.is_loaded else []
    return [leaf.files[0] for leaf in leaves if (leaf.generation, leaf.leaf_index) in positions]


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


class FileRecorder:
    def __init__(self, deployment: Deployment, recorder: Recorder) -> None:
        self.gates = {host.name: host for site in deployment.sites for host in site.hosts}
        # The keys of these three are file names.
        self.payloads: dict[str, bytes] = {}  # Of every draw that a gate has stored.
        self.sent_names: set[str] = set()  # In any request or reply of a gate.
        self._shard_sync_times: defaultdict[str, dict[str, float]] = defaultdict(dict)  # Then by host.
        # By origin: each size that a shard has acknowledged, with the first time of that.
        self._mirrored_sizes: defaultdict[str, dict[int, float]] = defaultdict(dict)
        # At each message of `READ_SITE_LOGS`: the time, and the files that every shard replica held.
        self._replicated_names: list[tuple[float, set[str]]] = []
        self._uploaded_readings: set[bytes] = set()
        self._released_readings: set[bytes] = set()
        self._deployment = deployment
        self._recorder = recorder
        for host in (*self.gates.values(), *deployment.shard_hosts):
            host.drive.observe_sync = functools.partial(self._observe_sync, host, host.drive.observe_sync)
        for host in self.gates.values():
            host.drive.observe_deletion = functools.partial(self._observe_deletion, host)
        deployment.world.network.request_observers.append(self._observe_request)
        deployment.world.network.response_observers.append(self._observe_response)

    def report_violation(self, check: str, detail: str) -> None:
        """Raise outside the node, which could catch the error."""
        context = self._deployment.world.network.context
        asyncio.get_running_loop().call_soon(require, False, check, detail, context=context)

    def holds_payload(self, host: Host, name: str) -> bool:
        stored = find_durable_file(host, name)
        return stored is not None and stored.content == self.payloads[name]

    def find_stored_time(self, name: str) -> float:
        """Return when a majority of the shard had synced the file."""
        host_count = len(self._deployment.shard_hosts)
        return sorted([*self._shard_sync_times[name].values(), *[math.inf] * host_count])[host_count // 2]

    def find_mirrored_time(self, origin: str, index: int) -> float:
        """Return when the shard first acknowledged the entry at `index`."""
        times = (seconds for size, seconds in self._mirrored_sizes[origin].items() if size > index)
        return min(times, default=math.inf)

    def was_replicated_throughout(self, name: str, start_seconds: float, end_seconds: float) -> bool:
        """Return whether every shard replica held the file at each read of the mirrors in that interval."""
        samples = self._replicated_names
        return all(name in names for seconds, names in samples if start_seconds <= seconds <= end_seconds)

    def _sample_replicated_files(self, request: Request) -> None:
        if request.path == READ_SITE_LOGS.path:
            hosts = self._deployment.shard_hosts
            names = {name for name in self.payloads if all(self.holds_payload(host, name) for host in hosts)}
            self._replicated_names.append((get_loop_seconds(), names))

    def count_aborted_uploads(self) -> int:
        return len(self._uploaded_readings - self._released_readings)

    def check_stored_totals(self) -> None:
        """Un-noised totals are on no gate's disk, in any file."""
        submissions = self._deployment.submitted_totals.values()
        for host in self.gates.values():
            content = b"".join(stored.content for stored in host.drive.files.values())
            is_stored = any(totals[:CHUNK_SIZE_BYTES] in content for each in submissions for totals in each)
            require(not is_stored, "totals-on-disk", host.name)

    def _observe_sync(self, host: Host, observe_next, path: str) -> None:
        observe_next(path)
        if path.endswith(PARTIAL_SUFFIX) and path in host.drive.files:
            name, content = re.split("[/.]", path)[1], bytes(host.drive.files[path].content)
            if host.name in self.gates:
                self.payloads.setdefault(name, content)
            elif content == self.payloads.get(name):
                self._shard_sync_times[name].setdefault(host.name, get_loop_seconds())

    def _observe_deletion(self, host: Host, path: str) -> None:
        log = bytes(host.drive.files[ENTRY_FILE_NAME].content)
        with contextlib.suppress(ValueError):  # A flipped bit can make the digests unreadable.
            if any(name in path for name in list_file_names(log)):
                self.report_violation("logged-file-deleted", f"{host.name} deleted {path}")

    def _observe_request(self, source: str, _destination: str, request: Request) -> None:
        self._sample_replicated_files(request)
        body = inflate_body(request.headers.items(), request.body)
        if request.path == UPLOAD_TOTALS.path:
            self._uploaded_readings.add(msgspec.msgpack.decode(body)["reading_id"])
        for name in self._record_sent_names(source, body):
            entries = (
                entry for _, _, entry, _ in self._recorder.sent_leaves if name in list_file_names(entry)
            )
            hosts = self._deployment.shard_hosts
            is_mirrored = any(
                self._recorder.find_majority_sync_time(hosts, each) < math.inf for each in entries
            )
            if not is_mirrored or request.path != DELIVER_CHUNKS.path:
                self.report_violation("chunk-before-entry", f"{source} sent {name} to {request.path}")

    def _observe_response(self, _client: str, server: str, request: Request, response: Response) -> None:
        self._sample_replicated_files(request)
        self._record_sent_names(server, inflate_body(response.headers.items(), response.body))
        if response.status == 200 and request.path in (DELIVER.path, RELEASE.path):
            message = msgspec.msgpack.decode(inflate_body(request.headers.items(), request.body))
            if request.path == DELIVER.path:
                sizes = self._mirrored_sizes[parse_claim(message["checkpoint"]).origin]
                sizes.setdefault(msgspec.msgpack.decode(response.body)["size"], get_loop_seconds())
            elif "upload" in message:
                self._released_readings.add(message["upload"]["reading_id"])

    def _record_sent_names(self, sender: str, body: bytes) -> list[str]:
        """Return the files of which a gate's `body` has one of the first two chunks."""
        names = [
            name
            for name, payload in (self.payloads.items() if sender in self.gates else ())
            if payload[:CHUNK_SIZE_BYTES] in body or payload[CHUNK_SIZE_BYTES : 2 * CHUNK_SIZE_BYTES] in body
        ]
        self.sent_names.update(names)
        return names
