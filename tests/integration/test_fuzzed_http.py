"""No HTTP framing or header stops a real node, goes without a reply, or ends in an internal error."""

import contextlib
import http.client
import importlib
import itertools
import os
import pkgutil
import random
import socket
import ssl
from collections import Counter
from collections.abc import Callable, Iterator
from typing import NamedTuple
from urllib.parse import urlsplit

import pytest

from egressgate import api
from egressgate.aggregator.config import OperatorConfig
from egressgate.releaser.config import ReleaserConfig
from egressgate.transport.config import load_config
from egressgate.transport.rpc import Endpoint
from egressgate.transport.tls import create_client_context
from tests.simulation.request_fuzzer import HEADER_NAMES, INTEGERS, RAW_PATH_SEGMENTS, TEXTS
from tests.support.cluster import SITE, RunningCluster

SEEDS = range(int(os.environ.get("FUZZ_SEED_COUNT", "1")))
REQUEST_COUNT = 100  # For each server and seed.
REPLY_TIMEOUT_SECONDS = 60  # Below the server's own timeout for an incomplete request.
CLOSED_STATUS = 0  # The server closed the connection before it had read all, as after a CONNECT with a body.

POST_PATHS = sorted(
    {
        value.path
        for module in pkgutil.iter_modules(api.__path__, "egressgate.api.")
        for value in vars(importlib.import_module(module.name)).values()
        if isinstance(value, Endpoint)
    }
    | {"/add-checkpoint"}
)
GET_PATHS = ("/", "/checkpoint", "/tile/", "/metrics", "/readyz", f"/{'0' * 64}/checkpoint")
METHODS = (b"GET", b"POST", b"HEAD", b"PUT", b"OPTIONS", b"CONNECT", b"PRI")
FIELD_NAMES = (
    *HEADER_NAMES,
    *("host", "expect", "connection", "upgrade", "te", "trailer", "egressgate-signer", "egressgate-nonce"),
    *("egressgate-signature", "egressgate-dry-run", "egressgate-log-formats", "egressgate-next-plans"),
    *("egressgate-targeted-proposals", "egressgate-other-group", "egressgate-unchecked"),
)
FIELD_VALUES = (
    *(str(value).encode() for value in (*INTEGERS, *TEXTS) if str(value).isprintable()),
    *(b"\xff\xfe", b"\xb2", b"\t", b"1,2,", b"v1 AAAA", b"v2 AAAA", b"bytes=0-", b"a" * 70_000),
)
# Each changes how the server frames the request or its reply.
PROTOCOL_FIELDS = (
    *(b"Expect: 100-continue", b"Connection: close", b"Connection: upgrade\r\nUpgrade: h2c"),
    *(b"egressgate-heartbeats: 1", b"Connection: egressgate-duplex", b"Content-Encoding: deflate"),
    *(b"Content-Type: application/json", b"Content-Type: application/msgpack"),
)
BODIES = (b"", b"{}", b"\x80", b"\x91" * 5000, b"[" * 5000, b"\xff", b"old 0\n\n", bytes(70_000))
FRAGMENTS = (
    *(b"\r\n", b"\n", b"\r", b"\0", b" ", b":", b"\xff", b"\r\n\r\n", b"0\r\n\r\n", b"f" * 17 + b"\r\n"),
    *(b"\r\nContent-Length: %d\r\n" % value for value in (-1, 0, 1, 2**63, 2**64)),
    *(b"\r\nTransfer-Encoding: chunked\r\n", b"\r\nTransfer-Encoding: gzip\r\n", b"GET / HTTP/1.1\r\n\r\n"),
)


class Server(NamedTuple):
    url: str
    context: ssl.SSLContext | None

    @contextlib.contextmanager
    def open_connection(self) -> Iterator[socket.socket]:
        url = urlsplit(self.url)
        connection = socket.create_connection((url.hostname, url.port), REPLY_TIMEOUT_SECONDS)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.context is not None:
            connection = self.context.wrap_socket(connection, server_hostname=url.hostname)
        with connection:
            yield connection

    def fetch_status(self, *parts: bytes) -> int:
        """Send one complete request. Return the status of its complete reply, or `CLOSED_STATUS`."""
        with self.open_connection() as connection, contextlib.suppress(ConnectionError, ssl.SSLEOFError):
            for part in parts:
                connection.sendall(part)
            method = b"".join(parts).partition(b" ")[0].decode()
            with http.client.HTTPResponse(connection, method=method) as response:
                response.begin()
                assert b"internal server error" not in response.read()
                return response.status
        return CLOSED_STATUS

    def wait_for_close(self, *parts: bytes) -> None:
        """Send any bytes, and end the stream."""
        with self.open_connection() as connection, contextlib.suppress(ConnectionError, ssl.SSLError):
            for part in parts:
                connection.sendall(part)
            with contextlib.suppress(OSError):  # The server may have reset the connection.
                connection.shutdown(socket.SHUT_WR)
            while connection.recv(2**16):
                pass


@pytest.fixture(scope="module")
def cluster(create_module_cluster: Callable[..., RunningCluster]) -> RunningCluster:
    cluster = create_module_cluster()
    cluster.run_release()
    return cluster


def list_servers(cluster: RunningCluster) -> list[Server]:
    """Return each role's port, a follower that forwards, and a metrics port."""
    releaser = create_client_context(load_config(cluster.get_config("releaser"), ReleaserConfig).tls)
    operator_tls = load_config(cluster.operator_config, OperatorConfig).tls
    operator = create_client_context(operator_tls)
    anonymous = ssl.create_default_context(cafile=operator_tls.ca_file)
    gates = [cluster.get_node(name) for name in cluster.list_members(f"{SITE}-gate")[:2]]
    witness = next(node for node in cluster.get_status() if node.role == "witness")
    vendor_nodes = (cluster.get_node("shard-0-0"), cluster.get_node("model-log-0"), witness)
    return [
        *(Server(gate.url, releaser) for gate in gates),
        *(Server(node.url, context) for node in vendor_nodes for context in (operator, anonymous)),
        Server(gates[0].metrics_url, None),
    ]


def draw_field(generator: random.Random) -> bytes:
    if generator.random() < 0.5:
        return generator.choice(PROTOCOL_FIELDS)
    return b"%b: %b" % (generator.choice(FIELD_NAMES).encode(), generator.choice(FIELD_VALUES))


def draw_request(generator: random.Random, post_paths: list[str]) -> bytes:
    """Return a request whose framing is complete."""
    choose = generator.choice
    if post_paths and generator.random() < 0.8:
        method, path = b"POST", choose(post_paths)
    else:
        segments = generator.choices(RAW_PATH_SEGMENTS, k=generator.randrange(3))
        method, path = b"GET", choose(GET_PATHS) + "/".join(segments)
    method = choose(METHODS) if generator.random() < 0.1 else method
    fields = [draw_field(generator) for _ in range(generator.randrange(5))]
    body = b"" if method == b"GET" and generator.random() < 0.8 else choose(BODIES)
    if generator.random() < 0.6:
        fields.append(b"Content-Length: %d" % len(body))
    else:
        fields.append(b"Transfer-Encoding: chunked")
        chunks = (
            b"%x%b\r\n%b\r\n" % (len(each), choose((b"", b";a=b")), each)
            for each in split_bytes(generator, body)
        )
        body = b"%b0\r\n%b\r\n" % (b"".join(chunks), choose((b"", draw_field(generator) + b"\r\n")))
    generator.shuffle(fields)
    start_line = b"%b %b HTTP/%b" % (method, path.encode(), choose((b"1.1", b"1.1", b"1.1", b"1.0")))
    return b"\r\n".join([start_line, *fields, b"", body])


def split_bytes(generator: random.Random, data: bytes) -> list[bytes]:
    offsets = sorted(
        {0, len(data), *(generator.randint(0, len(data)) for _ in range(generator.randrange(3)))}
    )
    return [data[start:end] for start, end in itertools.pairwise(offsets)]


def mutate_request(generator: random.Random, request: bytes) -> bytes:
    offset = generator.choice((generator.randint(0, min(len(request), 200)), len(request)))
    suffix = generator.choice((b"", request[offset:], request[offset + 1 :], request))
    return request[:offset] + generator.choice(FRAGMENTS) + suffix


@pytest.mark.parametrize("seed", SEEDS)
def test_every_server_answers_fuzzed_framing_and_headers(cluster: RunningCluster, seed: int) -> None:
    generator, status_counts = random.Random(seed), Counter[int]()
    process_ids = [node.pid for node in cluster.get_status()]
    for server in list_servers(cluster):
        post_paths = [
            path
            for path in POST_PATHS
            if server.fetch_status(b"POST %b HTTP/1.1\r\n\r\n" % path.encode()) != 404
        ]
        for _ in range(REQUEST_COUNT):
            request = draw_request(generator, post_paths)
            try:
                if generator.random() < 0.6:
                    status_counts[server.fetch_status(*split_bytes(generator, request))] += 1
                else:
                    request = mutate_request(generator, request)
                    server.wait_for_close(*split_bytes(generator, request))
            except Exception as error:
                error.add_note(f"{server.url} was sent {request[:1000]!r}")
                raise
    assert {200, 400, 403, 404} <= set(status_counts), "too few requests reach a handler"
    assert status_counts[CLOSED_STATUS] < status_counts.total() / 20
    nodes = cluster.get_status()
    assert [node.pid for node in nodes] == process_ids
    for node in nodes:
        log = node.log_file.read_text()
        assert "Traceback" not in log and "request handler raised" not in log, log[-3000:]
    assert cluster.run_release(1)["releases"][0]["status"] == "delivered"
