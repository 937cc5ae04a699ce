"""Records what crosses the network and when each disk synced what, without looking inside any node."""

import asyncio
import base64
import math
from collections import defaultdict
from typing import NamedTuple

import msgspec

from egressgate.api.log import LEADER_HEADER
from egressgate.api.vendor import SUBMIT_VERSION
from egressgate.raft import storage
from egressgate.shard import record_log
from egressgate.transport.interfaces import Request, Response
from tests.history.events import inflate_body
from tests.simulation.outcome import ViolationError
from tests.simulation.runtime.host import Host
from tests.simulation.system.deployment import Deployment

LOG_FILE_NAMES = (storage.ENTRY_FILE_NAME, record_log.ENTRY_FILE_NAME)


class TreeClaim(NamedTuple):
    """A checkpoint or receipt, as first seen on the network."""

    origin: str
    size: int
    root: bytes


def parse_claim(note: bytes) -> TreeClaim:
    origin, size, root = note.split(b"\n", 3)[:3]
    return TreeClaim(origin.decode(), int(size), base64.b64decode(root))


class SyncHistory:
    """What one host appended to its log, and when that became durable. Disk faults do not erase it."""

    def __init__(self, host: Host) -> None:
        self._drive = host.drive
        self._unsynced: list[tuple[int, bytes]] = []  # Each append, with its offset.
        self._synced: list[tuple[float, bytes]] = []
        host.drive.observe_append = self._record_append
        host.drive.observe_sync = self._record_sync

    def find_sync_time(self, content: bytes) -> float:
        return next((time_seconds for time_seconds, data in self._synced if content in data), math.inf)

    def _record_append(self, name: str, data: bytes) -> None:
        if name in LOG_FILE_NAMES:
            self._unsynced.append((len(self._drive.files[name].content) - len(data), data))

    def _record_sync(self, name: str) -> None:
        """Credit only durable bytes: a crash or a truncation can have removed any part of an append."""
        if name not in LOG_FILE_NAMES:
            return
        stored, appends, self._unsynced = self._drive.files[name], self._unsynced, []
        for offset, data in appends:
            if (offset, data) in stored.unsynced:  # It followed the start of this sync.
                self._unsynced.append((offset, data))
            else:
                durable_data = bytes(stored.durable[offset : offset + len(data)])
                self._synced.append((asyncio.get_running_loop().time(), durable_data))


class Recorder:
    """Times are those of the loop. Each dictionary keeps the first time at which its key was seen."""

    def __init__(self, deployment: Deployment) -> None:
        self._loop = asyncio.get_running_loop()
        self._world = deployment.world
        self._origins = {host.name: log.origin for log in deployment.logs for host in log.hosts}
        self._sync_histories = {host.name: SyncHistory(host) for host in deployment.hosts}
        self._model_origin = deployment.model_log.origin
        self.is_rollback_allowed = False
        # Once every witness has lost its disk, a gate can acknowledge a second history inside its site.
        self.are_gate_replies_recorded = True
        self.signed_trees: dict[TreeClaim, float] = {}
        self.true_times: dict[
            TreeClaim, float
        ] = {}  # The correct POSIX time when each tree was first signed.
        self.acknowledged_notes: dict[bytes, None] = {}  # Checkpoints that were presented as witnessed.
        self.receipts: dict[TreeClaim, float] = {}
        self.sent_leaves: dict[tuple[str, int, bytes, bytes], float] = {}  # By origin, index, entry, payload.
        self.version_submissions: dict[bytes, float] = {}  # By manifest.
        self._payloads: dict[tuple[str, str, str], bytes] = {}  # By origin, window and query.
        self._served_sizes: dict[tuple[str, str], int] = defaultdict(int)  # By server and origin.
        self._sizes_at_request: dict[int, dict[tuple[str, str], int]] = {}  # By the `id` of a request.
        self._world.network.request_observers.append(self._record_request)
        self._world.network.response_observers.append(self._record_response)

    def find_majority_sync_time(self, hosts: list[Host], content: bytes) -> float:
        times = sorted(self._sync_histories[host.name].find_sync_time(content) for host in hosts)
        return times[len(hosts) // 2]

    def _record_request(self, source: str, destination: str, request: Request) -> None:
        if destination in self._origins:
            self._sizes_at_request[id(request)] = self._served_sizes.copy()
        if request.path == "/add-checkpoint":
            note = request.body.split(b"\n\n", 1)[1]
            self._record_checkpoint(note, is_acknowledged=False)
            self._check_model_log_is_mirrored(parse_claim(note))
        elif request.path == "/v1/deliver":
            delivery = msgspec.msgpack.decode(inflate_body(request.headers.items(), request.body))
            is_site = self._origins[source] != self._model_origin
            self._record_checkpoint(delivery["checkpoint"], is_acknowledged=is_site)
            for index, (entry, payload) in enumerate(delivery["leaves"], delivery["start"]):
                self._record_leaf(source, delivery["checkpoint"], index, entry, payload)
            if delivery["start"] + len(delivery["leaves"]) > parse_claim(delivery["checkpoint"]).size:
                raise ViolationError("P1-unwitnessed-send", f"{source} sent leaves beyond its checkpoint")
        elif request.path == SUBMIT_VERSION.path:
            payload = msgspec.msgpack.decode(msgspec.msgpack.decode(request.body)["payload"])
            self.version_submissions.setdefault(payload["manifest"], self._loop.time())

    def _check_model_log_is_mirrored(self, claim: TreeClaim) -> None:
        """No witness sees an entry of the model log, other than its genesis, before the shard has signed."""
        if claim.origin == self._model_origin and claim.size > 1:
            sizes = [receipt.size for receipt in self.receipts if receipt.origin == claim.origin]
            if max(sizes, default=0) < claim.size:
                raise ViolationError("P3-witnessed-before-mirrored", f"the model log at size {claim.size}")

    def _record_response(self, _client: str, server: str, request: Request, response: Response) -> None:
        if response.status != 200 or response.headers.get("content-type") != "application/msgpack":
            return
        reply = msgspec.msgpack.decode(response.body)
        if reply.get("receipt"):
            receipt = msgspec.json.decode(reply["receipt"].split("\n")[1])
            claim = TreeClaim(receipt["origin"], receipt["size"], bytes.fromhex(receipt["root"]))
            self.receipts.setdefault(claim, self._loop.time())
        if server not in self._origins or not self.are_gate_replies_recorded:
            return
        for outcome in reply.get("outcomes", ()):
            if outcome["entry"] is not None:
                self._record_leaf(
                    server, reply["checkpoint"], outcome["index"], outcome["entry"], outcome["payload"]
                )
        notes = [
            holder["checkpoint"] for holder in (reply, *reply.get("heads", ())) if holder.get("checkpoint")
        ]
        for note in notes:
            self._record_checkpoint(note, is_acknowledged=True)
        if (notes or "heads" in reply) and not self.is_rollback_allowed:
            origin, size, _ = parse_claim(notes[-1]) if notes else (self._origins[server], 0, b"")
            served_size = self._served_sizes[server, origin]
            # A forwarded reply is in transit while the follower answers concurrent requests by itself.
            is_forwarded = LEADER_HEADER in response.headers
            sizes = self._sizes_at_request[id(request)] if is_forwarded else self._served_sizes
            if size < (earlier_size := sizes[server, origin]):
                detail = f"{server} served size {size} at {request.path} after {earlier_size}"
                raise ViolationError("P5-view-rolled-back", detail)
            self._served_sizes[server, origin] = max(size, served_size)

    def _record_checkpoint(self, note: bytes, *, is_acknowledged: bool) -> None:
        claim = parse_claim(note)
        self.signed_trees.setdefault(claim, self._loop.time())
        self.true_times.setdefault(claim, self._world.get_time_seconds())
        if is_acknowledged:
            self.acknowledged_notes[note] = None

    def _record_leaf(self, sender: str, note: bytes, index: int, entry: bytes, payload: bytes) -> None:
        self.sent_leaves.setdefault((parse_claim(note).origin, index, entry, payload), self._loop.time())
        fields = msgspec.json.decode(entry)
        if fields["type"] == "release":
            key = (self._origins[sender], fields["window"], fields["query"])
            content = payload or fields["payload_sha256"].encode()
            if self._payloads.setdefault(key, content) != content:
                raise ViolationError("P2-second-payload", f"two different payloads left for {key}")
