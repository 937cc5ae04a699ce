"""An S3 endpoint that receives every object in full, and keeps only the small ones."""

import contextlib
import http.client
import http.server
import multiprocessing
import socket
import time
from collections.abc import Iterator
from urllib.parse import urlsplit

from tests.support.object_store import confine_clients
from tests.support.store_servers import format_minio_url

MAX_KEPT_BYTES = 2**16
_DISCARD_FLAGS = socket.MSG_WAITALL | socket.MSG_TRUNC
_UNUSED_BUFFER = bytearray(2**24)


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    objects: dict[str, bytes] = {}  # noqa: RUF012

    def do_PUT(self) -> None:
        if (size_bytes := int(self.headers["content-length"])) <= MAX_KEPT_BYTES:
            if self.server.primary_host:
                return self._forward_request(self.rfile.read(size_bytes))
            self.objects[self.path] = self.rfile.read(size_bytes)
        else:
            size_bytes -= len(self.rfile.read1(MAX_KEPT_BYTES))  # This empties its buffer.
            if size_bytes != self.connection.recv_into(_UNUSED_BUFFER, size_bytes, _DISCARD_FLAGS):
                raise ConnectionError
            time.sleep(self.server.latency_seconds)
        return self._send_reply(200)

    def do_GET(self) -> None:
        if "list-type" in urlsplit(self.path).query:
            return self._send_reply(200, b"<ListBucketResult></ListBucketResult>")
        if self.server.primary_host:
            return self._forward_request(None)
        return self._send_reply(200 if self.path in self.objects else 404, self.objects.get(self.path, b""))

    def do_DELETE(self) -> None:
        self._send_reply(204)

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):  # A benchmark may kill a client.
            super().handle()

    def log_message(self, *_: object) -> None:
        """Log nothing."""

    def _forward_request(self, body: bytes | None) -> None:
        connection = http.client.HTTPConnection(self.server.primary_host, self.server.server_port)
        with contextlib.closing(connection):
            connection.request(self.command, self.path, body)
            response = connection.getresponse()
            self._send_reply(response.status, response.read())

    def _send_reply(self, status: int, body: bytes = b"") -> None:
        self.send_response(status)
        self.send_header("etag", '"0"')
        self.send_header("last-modified", self.date_time_string())
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


class _Server(http.server.ThreadingHTTPServer):
    request_queue_size = 4096


@contextlib.contextmanager
def run_discarding_store(
    latency_seconds: float, address: tuple[str, int] = ("127.0.0.1", 0), primary_host: str | None = None
) -> Iterator[str]:
    """Yield its `payload_uri`. Small objects go to the same port of `primary_host`, if there is one."""
    with _Server(address, _Handler) as server, confine_clients(server.server_port):
        server.latency_seconds, server.primary_host = latency_seconds, primary_host
        (process := multiprocessing.Process(target=server.serve_forever, daemon=True)).start()
        try:
            yield format_minio_url("bucket/vendor", f"127.0.0.1:{server.server_port}")
        finally:
            process.kill()
