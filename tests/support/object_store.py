"""An S3 mock on the loopback interface, which keeps its objects as files under a local directory."""

import contextlib
import hashlib
import os
import socket
import ssl
import struct
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import NamedTuple
from unittest import mock
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

SECRET_KEY = "DUMMYSECRET"
# Without these, a client would look for credentials and a region at the instance metadata address.
ENVIRONMENT = {
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_ACCESS_KEY_ID": "dummy",
    "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
    "AWS_DEFAULT_REGION": "us-east-1",
    "NO_PROXY": "127.0.0.1",
    "no_proxy": "127.0.0.1",
}
_PAGE_KEY_COUNT = 1000
_DATE_HEADER = ("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")


class StoreRequest(NamedTuple):
    method: str
    path: str  # BUCKET/KEY
    query: dict[str, str]
    headers: dict[str, str]  # By lower-case name.
    body: bytes

    @property
    def byte_slice(self) -> slice:
        if "range" not in self.headers:
            return slice(None)
        first, last = map(int, self.headers["range"].removeprefix("bytes=").split("-"))
        return slice(first, last + 1)


class StoreResponse(NamedTuple):
    status: int
    body: bytes = b""
    headers: tuple[tuple[str, str], ...] = ()
    byte_interval_seconds: float = 0  # The delay before each byte of the body.


CONNECTION_RESET = StoreResponse(0)
Interceptor = Callable[[StoreRequest], StoreResponse | None]


def confine_clients(port: int) -> contextlib.AbstractContextManager[object]:
    """Set dummy credentials, and replace each cloud's metadata service with the test's server at `port`."""
    host = f"127.0.0.1:{port}"
    hosts = dict.fromkeys(("GCE_METADATA_HOST", "GCE_METADATA_IP"), host)
    urls = dict.fromkeys(
        ("AWS_METADATA_ENDPOINT", "IDENTITY_ENDPOINT", "AZURE_AUTHORITY_HOST"), f"http://{host}"
    )
    return mock.patch.dict(os.environ, ENVIRONMENT | hosts | urls)


@contextlib.contextmanager
def serve_object_store(
    root: Path, intercept: Interceptor = lambda _: None, tls: ssl.SSLContext | None = None
) -> Iterator[str]:
    """Yield a URL template, in which `{}` stands for BUCKET/KEY. Each directory in `root` is a bucket.

    `intercept` sees each request first, and may delay or answer it.
    """
    lock = threading.Lock()  # Makes each request atomic.
    is_stopped = threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def serve_request(self) -> None:
            url, headers = urlsplit(self.path), {name.lower(): value for name, value in self.headers.items()}
            body = self.rfile.read(int(headers.get("content-length", 0)))
            request = StoreRequest(
                self.command, unquote(url.path)[1:], dict(parse_qsl(url.query)), headers, body
            )
            if (response := intercept(request)) is None:
                with lock:
                    response = answer_request(root / request.path, request)
            if response is CONNECTION_RESET:
                self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                self.connection.close()
                return
            self.send_response(response.status)
            for header in (*response.headers, ("Content-Length", str(len(response.body))), _DATE_HEADER):
                self.send_header(*header)
            with contextlib.suppress(ConnectionError):  # The client cancels the slower of two attempts.
                self.end_headers()
                if not response.byte_interval_seconds:
                    self.wfile.write(b"" if self.command == "HEAD" else response.body)
                    return
                for byte in response.body:
                    is_stopped.wait(response.byte_interval_seconds)
                    self.wfile.write(bytes([byte]))

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve_request  # noqa: N815

        def log_message(self, *_: object) -> None:
            pass

    class Server(ThreadingHTTPServer):
        request_queue_size = 256

    with Server(("127.0.0.1", 0), Handler) as server, confine_clients(server.server_port):
        if tls is not None:
            server.socket = tls.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            scheme = "https" if tls else "http"
            query = f"endpoint_override=127.0.0.1:{server.server_port}&scheme={scheme}&region=us-east-1"
            yield f"s3://dummy:{SECRET_KEY}@{{}}?{query}"
        finally:
            is_stopped.set()
            server.shutdown()


def answer_request(path: Path, request: StoreRequest) -> StoreResponse:
    if "list-type" in request.query:
        return StoreResponse(200, _list_objects(path, request.query))
    if request.method == "PUT":
        if request.headers.keys() & {"if-none-match", "x-goog-if-generation-match"} and path.exists():
            return StoreResponse(412)
        if "if-match" in request.headers and request.headers["if-match"] != _compute_entity_tag(
            path.read_bytes()
        ):
            return StoreResponse(412)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(request.body)
        return StoreResponse(200, headers=(("ETag", _compute_entity_tag(request.body)),))
    if request.method == "DELETE":
        path.unlink(missing_ok=True)
        return StoreResponse(204)
    if not path.is_file():
        return StoreResponse(404)
    entity_tag = _compute_entity_tag(data := path.read_bytes())
    if request.headers.get("if-match", entity_tag) != entity_tag:
        return StoreResponse(412)
    if "range" not in request.headers:
        return StoreResponse(200, data, (("ETag", entity_tag),))
    span = range(len(data))[request.byte_slice]
    headers = ("ETag", entity_tag), ("Content-Range", f"bytes {span.start}-{span.stop - 1}/{len(data)}")
    return StoreResponse(206, data[request.byte_slice], headers)


def _compute_entity_tag(data: bytes) -> str:
    return f'"{hashlib.sha256(data).hexdigest()[:32]}"'


def _list_objects(bucket: Path, query: dict[str, str]) -> bytes:
    prefix, last_key = query.get("prefix", ""), query.get("continuation-token", query.get("start-after", ""))
    keys = set()
    for key in (str(path.relative_to(bucket)) for path in (bucket / prefix).rglob("*") if path.is_file()):
        name, separator, _ = key.removeprefix(prefix).partition("/")
        keys.add(prefix + name + separator if "delimiter" in query else key)
    remaining_keys, items = sorted(key for key in keys if key > last_key), []
    for key in remaining_keys[:_PAGE_KEY_COUNT]:
        if key.endswith("/"):
            items.append(f"<CommonPrefixes><Prefix>{escape(key)}</Prefix></CommonPrefixes>")
        else:
            items.append(describe_object(key, (bucket / key).read_bytes()))
    if len(remaining_keys) > _PAGE_KEY_COUNT:
        items.append(f"<NextContinuationToken>{escape(key)}</NextContinuationToken>")
    return f"<ListBucketResult>{''.join(items)}</ListBucketResult>".encode()


def describe_object(key: str, data: bytes) -> str:
    """Return the element of one object in a listing."""
    return (
        f"<Contents><Key>{escape(key)}</Key><Size>{len(data)}</Size><ETag>{_compute_entity_tag(data)}</ETag>"
        "<LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
    )
