"""The logic of an ingest node's worker. It is that of a replica's worker, with the state process elsewhere.

A request's path is that of the public URL, so it names a replica. Any replica of that group can decide.
"""

import asyncio
import collections
import dataclasses
import functools
import math
import re
from collections.abc import Callable, Mapping

import msgspec
from msgspec.structs import replace

from egressgate.api.ingest import OPERATOR_SERIAL_HEADER
from egressgate.api.model_log import READ_MODEL_CHUNKS, ModelDescription
from egressgate.api.payloads import Chunks
from egressgate.api.shard import DELIVER_CHUNKS
from egressgate.api.vendor import OPERATOR_ROLES, READ_SITE_CHUNKS
from egressgate.authorization.read_calls import AUTHORIZE_PULL
from egressgate.authorization.worker_reads import ChunkCache, SignedReadHandler
from egressgate.errors import AuthorizationError, EgressGateError, NotFoundError, UnavailableError
from egressgate.node.worker_environment import WorkerEnvironment
from egressgate.shard.disk_store import DiskRangeStore
from egressgate.shard.file_forwarding import ChunkForwarder
from egressgate.shard.ingest_config import ROUTES_FILE_NAME, IngestRoutes
from egressgate.shard.object_ranges import ObjectRangeStore
from egressgate.shard.worker_calls import ACCEPT_UPLOAD, UploadDecision
from egressgate.shard.worker_reads import ReadHandler
from egressgate.shard.worker_uploads import UploadHandler
from egressgate.storage.interfaces import ObjectClient
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Attempt, run_call
from egressgate.transport.content_coding import CONTENT_ENCODING_HEADER
from egressgate.transport.error_body import decode_error, encode_error
from egressgate.transport.group_client import spawn_probe
from egressgate.transport.heartbeats import hold_reply_until_exit
from egressgate.transport.interfaces import HttpClient, Request, Response
from egressgate.transport.router import Router, has_json_body
from egressgate.transport.rpc import decode_body, is_chunk_path
from egressgate.transport.signed import CHUNK_SIGNATURE_HEADER, NONCE_HEADER, SIGNATURE_HEADER, SIGNER_HEADER
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MAX_CALL_SECONDS, PULL_PROBE_INTERVAL_SECONDS

_MODEL_LOG_NAME = "model-log"
MAX_PULL_HEDGE_COUNT = 2  # From one worker to one replica at a time.
_PATH_PATTERN = re.compile(r".*/(?P<group>[^/]+)-(?P<member_id>[0-9]{1,3})(?P<path>/v1/[a-z-]+-chunks)")
# The others describe one connection.
_RELAYED_HEADERS = (
    "content-type",
    CONTENT_ENCODING_HEADER,
    SIGNER_HEADER,
    NONCE_HEADER,
    SIGNATURE_HEADER,
    CHUNK_SIGNATURE_HEADER,
)
_CONNECTION_HEADERS = ("content-length", "connection", "date", "transfer-encoding")


class _ReplicaClient:
    """Sends requests to the replica `member_id`, or to another one of its group while that one fails."""

    def __init__(
        self,
        http: HttpClient,
        history: CallHistory,
        get_urls: Callable[[], tuple[str, ...]],
        member_id: int,
        hedge_slots: Mapping[str, asyncio.Semaphore],
    ) -> None:
        self.failure_count = 0
        self._http = http
        self._history = history
        self._get_urls = get_urls
        self._member_id = member_id
        self._hedge_slots = hedge_slots  # By URL.
        self._next_probe_time = -math.inf

    async def send_request(self, request: Request) -> Response:
        headers = {name: request.headers[name] for name in _RELAYED_HEADERS if name in request.headers}
        if request.peer is not None and request.peer.role in OPERATOR_ROLES:
            headers[OPERATOR_SERIAL_HEADER] = str(request.peer.serial)
        relayed, urls = Request(request.method, request.path, request.body, headers), self._get_urls()
        attempts: list[Attempt[str]] = []
        is_pull = request.path == AUTHORIZE_PULL.path
        is_probe = is_pull and self._start_probe(urls)

        async def call_replica(attempt: Attempt[str]) -> Response:
            attempts.append(attempt)
            http = attempt.bind_client(self._http)
            if is_pull and len(attempts) > 1:
                response = await self._send_hedge(http, attempt.target, relayed)
            else:
                response = await http.send_request(attempt.target, relayed, attempt.timeout_seconds)
            if response.status >= 500 and SIGNATURE_HEADER not in response.headers:
                raise decode_error(response)
            return response

        # A gate would only repeat its bytes to ask the same replicas.
        with hold_reply_until_exit(request.send_heartbeat):
            answers = await run_call(
                self._history,
                [Candidate(url, None) for url in urls],
                call_replica,
                MAX_CALL_SECONDS if is_pull else CALL_TIMEOUT_SECONDS,
                fan_out="suspects" if is_probe else "leader",
                first_index=self._member_id % len(urls),
                operation=request.path,
                has_chunks=is_chunk_path(request.path),
                fails_fast=True,
                max_timeout_seconds=MAX_CALL_SECONDS,
                spawn=spawn_probe if is_probe else None,
            )
        response: Response | None = next(iter(answers.replies.values()), None)
        self.failure_count += response is None or (
            response.status == 403 and request.path.startswith("/worker/")
        )
        if response is None:
            raise UnavailableError(f"the ingest node has reached no replica: {answers.describe_errors()}")
        if len(attempts) > 1 and request.path == ACCEPT_UPLOAD.path and response.status == 200:
            response = _keep_part(response)
        headers = {name: value for name, value in response.headers.items() if name not in _CONNECTION_HEADERS}
        return replace(response, headers=headers)

    async def _send_hedge(self, http: HttpClient, url: str, request: Request) -> Response:
        """When a fleet pulls, every call is late, and unlimited hedges would triple the replicas' load."""
        await (slots := self._hedge_slots[url]).acquire()

        def release_slot(task: asyncio.Task[Response]) -> None:
            slots.release()
            if not task.cancelled():
                task.exception()  # Otherwise the event loop logs it as unread.

        # The replica works on a hedge that has lost, so that keeps its slot and its connection.
        task = asyncio.create_task(http.send_request(url, request, CALL_TIMEOUT_SECONDS))
        task.add_done_callback(release_slot)
        return await asyncio.shield(task)

    def _start_probe(self, urls: tuple[str, ...]) -> bool:
        """Return whether the next call also asks the suspects, which would otherwise stay unused."""
        now = asyncio.get_running_loop().time()
        if now < self._next_probe_time or all(Candidate(url) not in self._history.suspects for url in urls):
            return False
        self._next_probe_time = now + PULL_PROBE_INTERVAL_SECONDS
        return True


def _keep_part(response: Response) -> Response:
    """Another replica may have accepted the part that this one has refused. An erasure still lists it."""
    decision = decode_body(response.body, UploadDecision, is_json=False)
    return replace(response, body=msgspec.msgpack.encode(replace(decision, is_part_refused=False)))


class _PublicPaths:
    def __contains__(self, path: object) -> bool:
        return _PATH_PATTERN.fullmatch(str(path)) is not None


class IngestNodeWorker:
    """Implements `WorkerService`. `open_store` takes a shard's name."""

    paths = _PublicPaths()

    def __init__(
        self,
        environment: WorkerEnvironment,
        http: HttpClient,
        get_routes: Callable[[], IngestRoutes],
        open_store: Callable[[str], ObjectClient],
    ) -> None:
        self._environment = environment
        self._http = http
        self._get_routes = get_routes
        self._open_store = functools.cache(open_store)
        self._history = CallHistory(environment.random)
        self._hedge_slots = collections.defaultdict[str, asyncio.Semaphore](
            lambda: asyncio.Semaphore(MAX_PULL_HEDGE_COUNT)
        )
        self._models = ChunkCache()
        self._routers: dict[tuple[str, int], Router] = {}  # By the group and the member ID.
        self._counters: list[tuple[str, Callable[[], int]]] = []

    async def run(self) -> None:
        await asyncio.Event().wait()

    def get_max_request_bytes(self, request: Request) -> int:
        router, routed = self._route_request(request)
        return router.get_max_request_bytes(routed)

    async def handle_request(self, request: Request) -> Response:
        try:
            router, routed = self._route_request(request)
        except EgressGateError as error:
            return encode_error(error)
        return await router.handle_request(routed)

    def collect_metrics(self) -> Mapping[str, float]:
        metrics = collections.Counter(
            ingest_uploaded_bytes_total=0, ingest_served_bytes_total=0, ingest_failed_calls_total=0
        )
        for name, get_value in self._counters:
            metrics[name] += get_value()
        return metrics

    def _route_request(self, request: Request) -> tuple[Router, Request]:
        if (match := _PATH_PATTERN.fullmatch(request.path)) is None:
            raise NotFoundError("no endpoint has this method and path")
        group, member_id = match["group"], int(match["member_id"])
        if member_id >= len(self._get_routes().groups.get(group, ())):
            raise UnavailableError(f"the ingest node's {ROUTES_FILE_NAME} lacks the replica of this path")
        # A replica would take this node's certificate for the client's.
        if match["path"] == READ_SITE_CHUNKS.path and not (
            request.peer and request.peer.role in OPERATOR_ROLES
        ):
            raise AuthorizationError("the request needs a certificate with role operator")
        if (group, member_id) not in self._routers:
            self._routers[group, member_id] = self._build_router(group, member_id)
        return self._routers[group, member_id], replace(request, path=match["path"])

    def _build_router(self, group: str, member_id: int) -> Router:
        def get_urls() -> tuple[str, ...]:
            return self._get_routes().groups[group]

        client = _ReplicaClient(self._http, self._history, get_urls, member_id, self._hedge_slots)
        router = Router()
        environment = dataclasses.replace(self._environment, send_to_state=client.send_request)
        self._counters.append(("ingest_failed_calls_total", lambda: client.failure_count))
        if group == _MODEL_LOG_NAME:
            pulls = SignedReadHandler(
                environment,
                AUTHORIZE_PULL,
                functools.partial(self._read_model, client),
                is_model=True,
            )
            router.add_signed_relay(READ_MODEL_CHUNKS, pulls.serve_read)
            self._counters.append(("ingest_served_bytes_total", lambda: pulls.served_bytes))
            return router
        # This node's disk has no file, so a replica answers for those that are not in the object store.
        store = ObjectRangeStore(
            self._open_store(group), DiskRangeStore(environment.open_directory), environment.random
        )
        uploads = UploadHandler(group, environment, store, ChunkForwarder(environment, 0), has_disk=False)
        router.add_raw(
            "POST", DELIVER_CHUNKS.path, uploads.serve_upload, None, DELIVER_CHUNKS.max_request_bytes
        )
        (reads := ReadHandler(environment, store, READ_SITE_CHUNKS)).add_routes(router)
        self._counters.append(("ingest_uploaded_bytes_total", lambda: uploads.uploaded_bytes))
        self._counters.append(("ingest_served_bytes_total", reads.count_served_bytes))
        return router

    async def _read_model(
        self, client: _ReplicaClient, model: ModelDescription, chunks: range, request: Request
    ) -> bytes:
        """The first request for a chunk goes on to a worker of the model log."""

        async def load_chunks() -> bytes:
            response = await client.send_request(request)
            return decode_body(response.body, Chunks, is_json=has_json_body(request)).data

        return await self._models.read_chunks(model.file, chunks, load_chunks)
