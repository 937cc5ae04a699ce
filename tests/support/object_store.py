"""A read-only S3 mock on the loopback interface, which serves the files under a local directory."""

import contextlib
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlsplit
from xml.sax.saxutils import escape

SECRET_KEY = "DUMMYSECRET"
# Without these, the AWS library would look for credentials and a region at the instance metadata address.
ENVIRONMENT = {
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_ACCESS_KEY_ID": "dummy",
    "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
    "AWS_DEFAULT_REGION": "us-east-1",
    "NO_PROXY": "127.0.0.1",
    "no_proxy": "127.0.0.1",
}


@contextlib.contextmanager
def serve_object_store(root: Path) -> Iterator[str]:
    """Yield a URL template, in which `{}` stands for BUCKET/KEY. Each directory in `root` is a bucket."""

    class Handler(BaseHTTPRequestHandler):
        def send_object(self) -> None:
            url = urlsplit(self.path)
            path = root / unquote(url.path).lstrip("/")
            status, body = 404, b""
            if "list-type" in (query := parse_qs(url.query)):
                status, body = 200, _list_objects(path, query.get("prefix", [""])[0])
            elif path.is_file():
                status, body = 200, path.read_bytes()
                if byte_range := self.headers["Range"]:
                    first, last = map(int, byte_range.removeprefix("bytes=").split("-"))
                    status, body = 206, body[first : last + 1]
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            if self.command == "GET":
                self.wfile.write(body)

        do_GET = do_HEAD = send_object  # noqa: N815

        def log_message(self, *_: object) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            query = f"endpoint_override=127.0.0.1:{server.server_port}&scheme=http&region=us-east-1"
            yield f"s3://dummy:{SECRET_KEY}@{{}}?{query}"
        finally:
            server.shutdown()


def _list_objects(bucket: Path, prefix: str) -> bytes:
    keys = {str(path.relative_to(bucket)): path for path in bucket.rglob("*") if path.is_file()}
    items = [
        f"<Contents><Key>{escape(key)}</Key><Size>{path.stat().st_size}</Size></Contents>"
        for key, path in sorted(keys.items())
        if key.startswith(prefix)
    ]
    return f"<ListBucketResult><KeyCount>{len(items)}</KeyCount>{''.join(items)}</ListBucketResult>".encode()
