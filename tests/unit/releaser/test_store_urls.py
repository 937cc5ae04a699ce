"""The forms and options of a store's URL, and the sources of its credentials."""

import html
import json
import os
import ssl
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import NamedTuple
from unittest import mock
from urllib.parse import quote

import pytest

from egressgate.errors import InputError
from egressgate.releaser.sources.day_directories import DayDirectories
from egressgate.releaser.stores.locations import resolve_location
from egressgate.transport import store_urls, system_roots
from egressgate.transport.store_credentials import choose_aws_credentials
from tests.support.object_store import StoreRequest, StoreResponse, serve_object_store
from tests.unit.transport.support import Organisation

TOKEN_REPLY = json.dumps({"access_token": "TOKEN", "expires_in": 3600, "expires_on": "9999999999"}).encode()


class Server(NamedTuple):
    host: str
    requests: list[StoreRequest]

    def fetch_headers(self, url: str) -> dict[str, str]:
        """Return the headers of a request for the object at `url`, in which HOST stands for this server."""
        store, path = resolve_location(url.replace("HOST", self.host))
        assert store.find_file(path) is None
        return next(request.headers for request in reversed(self.requests) if request.method == "HEAD")


@pytest.fixture
def server(tmp_path: Path) -> Iterator[Server]:
    """It also stands in for the token services. Changes to `os.environ` end with it."""
    requests, is_finished = [], threading.Event()

    def intercept(request: StoreRequest) -> StoreResponse | None:
        requests.append(request)
        is_token_request = request.path.endswith("token") or "resource" in request.query
        if request.path == "unsteady-token" and len(requests) == 1:
            return StoreResponse(503)
        if request.path == "stalled-token" and len(requests) == 1:
            is_finished.wait(30)
            return StoreResponse(400)
        return StoreResponse(200, TOKEN_REPLY) if is_token_request else None

    with serve_object_store(tmp_path, intercept):
        host = os.environ["GCE_METADATA_HOST"]
        os.environ |= {"HOME": str(tmp_path), "AWS_ENDPOINT_URL": f"http://{host}"}
        yield Server(host, requests)
        is_finished.set()


def test_keys_in_the_url_replace_those_in_the_environment(server: Server) -> None:
    os.environ["AWS_SESSION_TOKEN"] = "SESSION"
    headers = server.fetch_headers("s3://bucket/a")
    assert "Credential=dummy/" in headers["authorization"] and headers["x-amz-security-token"] == "SESSION"
    headers = server.fetch_headers("s3://other:a%2Fb@bucket/a?region=eu-west-1&allow_bucket_creation=true")
    assert "Credential=other/" in headers["authorization"] and "/eu-west-1/" in headers["authorization"]
    assert "x-amz-security-token" not in headers


def test_aws_profile_supplies_the_keys(server: Server, tmp_path: Path) -> None:
    del os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
    assert "authorization" not in server.fetch_headers("s3://bucket/a")
    assert {request.path for request in server.requests} == {"bucket/a"}  # Metadata lookups are disabled.
    os.environ["AWS_PROFILE"] = "site"
    with pytest.raises(InputError, match=r"profile \(site\) could not be found"):
        server.fetch_headers("s3://bucket/a")
    (tmp_path / ".aws").mkdir()
    (tmp_path / ".aws/credentials").write_text("[site]\naws_access_key_id=SITE\naws_secret_access_key=x\n")
    assert "Credential=SITE/" in server.fetch_headers("s3://bucket/a")["authorization"]


@pytest.mark.parametrize("token_path", ["unsteady-token", "stalled-token"])
def test_federated_google_credentials_are_exchanged_for_a_token(
    server: Server, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, token_path: str
) -> None:
    monkeypatch.setattr("egressgate.transport.store_credentials._TOKEN_TIMEOUT_SECONDS", 1)
    (tmp_path / "subject").write_text("SUBJECT")
    description = {
        "type": "external_account",
        "audience": "dummy",
        "subject_token_type": "urn:ietf:params:oauth:token-type:jwt",
        "token_url": f"http://{server.host}/{token_path}",
        "credential_source": {"file": str(tmp_path / "subject")},
    }
    (tmp_path / "google.json").write_text(json.dumps(description))
    os.environ["GOOGLE_APPLICATION_CREDENTIALS"] = str(tmp_path / "google.json")
    url = "gs://bucket/a?endpoint_override=HOST&scheme=http"
    assert server.fetch_headers(url)["authorization"] == "Bearer TOKEN"
    assert b"subject_token=SUBJECT" in server.requests[0].body
    (tmp_path / "subject").unlink()
    with pytest.raises(OSError, match="subject' was not found"):
        server.fetch_headers(url)


def test_anonymous_google_client_never_requests_a_token(server: Server) -> None:
    store, path = resolve_location(f"gs://anonymous@bucket/a?endpoint_override=http://{server.host}")
    assert store.read_file(store.write_file(path, b"first")) == b"first"
    with pytest.raises(FileExistsError):
        store.write_file(path, b"second")
    store.delete_file(path)
    assert {request.path for request in server.requests} == {path}
    assert not any("authorization" in each.headers for each in server.requests if each.method == "GET")


@pytest.mark.parametrize(
    ("query", "expected"),
    [("", "Bearer TOKEN"), ("&client_id=a", "Bearer TOKEN"), ("&credential_kind=anonymous", None)],
)
def test_azure_uses_a_managed_identity_unless_anonymous(
    server: Server, query: str, expected: str | None
) -> None:
    headers = server.fetch_headers(f"abfs://account@HOST/container/a?enable_tls=0{query}")
    assert headers.get("authorization") == expected


@pytest.mark.parametrize(
    "url",
    [
        "abfs://account.blob.core.windows.net/container/a%20b/",
        "abfss://container@account.dfs.core.windows.net/a%20b",
        "abfs://account@container/a b",
    ],
)
def test_forms_of_an_azure_url_name_one_object(url: str) -> None:
    with mock.patch.object(store_urls, "AzureStore") as constructor:
        assert resolve_location(url)[1] == "container/a b"
    assert constructor.call_args.args == ("container",)
    assert constructor.call_args.kwargs["endpoint"] == "https://account.blob.core.windows.net"


def test_region_of_an_aws_bucket_is_looked_up_and_tls_is_required() -> None:
    with (
        mock.patch.object(store_urls, "S3Store") as constructor,
        mock.patch("pyarrow.fs.resolve_s3_region", {"bucket": "eu-north-1"}.get),
        mock.patch.dict(os.environ, clear=True),
    ):
        resolve_location("s3://dummy:dummy@bucket/a")
    config = constructor.call_args.kwargs
    assert config["region"] == "eu-north-1"
    assert (
        not config["client_options"]["allow_http"]
        and not config["client_options"]["allow_invalid_certificates"]
    )


@pytest.mark.parametrize(
    ("url", "message"),
    [
        ("s3://bucket/a?SECRET=SECRET", "unknown for this store"),
        ("s3://bucket/a?tls_verify_certificates=SECRET", "must be true or false"),
        ("s3:///a", "names no bucket"),
        ("gs://SECRET@bucket/a?endpoint_override=HOST", "anonymous"),
        ("abfs://HOST/container/a", "no storage account"),
        ("file://host/a", "must start with file:///"),
    ],
)
def test_invalid_url_is_refused_with_its_cause(server: Server, url: str, message: str) -> None:
    with pytest.raises(InputError, match=message) as raised:
        server.fetch_headers(url)
    assert "SECRET" not in str(raised.value) and not server.requests


def test_forked_child_gets_an_error_instead_of_a_deadlock(server: Server) -> None:
    script = (
        "import os; from egressgate.releaser.stores.locations import resolve_location; "
        "store, path = resolve_location('s3://bucket/a'); store.find_file(path); "
        "os.wait() if os.fork() else store.find_file(path)"
    )
    result = subprocess.run(
        [sys.executable, "-c", script], capture_output=True, text=True, timeout=120, check=True
    )
    assert "does not survive a fork" in result.stderr


def test_sas_token_leaves_the_other_options_in_effect(server: Server) -> None:
    url = "abfs://account@HOST/container/a?enable_tls=0&sp=r&sig=a&retry_limit_seconds=5"
    server.fetch_headers(url)
    assert server.requests[-1].query == {"sp": "r", "sig": "a"}


@pytest.mark.parametrize("encode", [str, quote, html.escape])
def test_quoted_request_shows_no_part_of_a_secret(encode: Callable[[str], str]) -> None:
    text = "abfs://account:KEY%2Fr%2FKEY%3D@container/a?sp=r&sig=KEY%2Br%2BKEY%3D"
    assert "KEY" not in store_urls.parse_url(text)[0].redact_secrets(f"denied: {encode(text)}")


def test_only_the_url_selects_a_proxy(server: Server, tmp_path: Path) -> None:
    proxy_requests = []
    with serve_object_store(tmp_path, proxy_requests.append):
        proxy_url = f"http://{os.environ['GCE_METADATA_HOST']}"
        os.environ |= {"NO_PROXY": "", "no_proxy": "", "HTTP_PROXY": proxy_url, "http_proxy": proxy_url}
        for host in (server.host, server.host.replace("127.0.0.1", "localhost")):
            server.fetch_headers(f"s3://bucket/a?endpoint_override=http://{host}")
        assert not proxy_requests
        server.fetch_headers(f"s3://bucket/b?proxy_url={proxy_url}")
    assert {request.path for request in proxy_requests} == {"bucket/b"}


def test_rotated_keys_are_loaded_at_the_next_attempt(server: Server, tmp_path: Path) -> None:
    del os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
    (path := tmp_path / ".aws/credentials").parent.mkdir()
    path.write_text("[default]\naws_access_key_id=OLD\naws_secret_access_key=x\n")
    directories = DayDirectories("s3://bucket")
    fetch_keys = choose_aws_credentials("", "")["credential_provider"]
    path.write_text(path.read_text().replace("OLD", "NEW"))
    assert fetch_keys()["access_key_id"] == "NEW"
    directories.check_root()
    assert "Credential=NEW/" in server.requests[-1].headers["authorization"]


@pytest.mark.parametrize("has_system_roots", [True, False])
@pytest.mark.usefixtures("server")
def test_only_the_url_adds_an_authority(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, has_system_roots: bool
) -> None:
    tls, context = Organisation(tmp_path / "store").issue_server(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tls.certificate_file, tls.key_file)
    os.environ["SSL_CERT_FILE"] = str(tls.ca_file)
    if not has_system_roots:
        paths = mock.Mock(openssl_cafile=tmp_path / "absent", openssl_capath=tmp_path / "absent")
        monkeypatch.setattr(ssl, "get_default_verify_paths", lambda: paths)
    with ThreadingHTTPServer(
        ("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path)
    ) as https_server:
        https_server.socket = context.wrap_socket(https_server.socket, server_side=True)
        threading.Thread(target=https_server.serve_forever, args=(0.01,), daemon=True).start()
        url = f"s3://bucket/a?endpoint_override=127.0.0.1:{https_server.server_port}"
        store, path = resolve_location(f"{url}&tls_ca_file_path={tls.ca_file}")
        assert store.find_file(path) is None
        with pytest.raises(OSError, match="error sending request"):
            resolve_location(f"{url}&retry_limit_seconds=0")[0].find_file(path)
        https_server.shutdown()


@pytest.mark.parametrize("is_damaged", [False, True])
@pytest.mark.usefixtures("server")
def test_system_bundle_is_trusted_without_openssl_paths(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_damaged: bool
) -> None:
    tls, context = Organisation(tmp_path / "store").issue_server(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tls.certificate_file, tls.key_file)
    invalid_text = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n" if is_damaged else ""
    (bundle_path := tmp_path / "bundle.pem").write_text(invalid_text + tls.ca_file.read_text())
    paths = mock.Mock(openssl_cafile=tmp_path / "absent", openssl_capath=tmp_path / "absent")
    monkeypatch.setattr(ssl, "get_default_verify_paths", lambda: paths)
    monkeypatch.setattr(system_roots, "_SYSTEM_BUNDLE_PATHS", (bundle_path,))
    with ThreadingHTTPServer(
        ("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path)
    ) as https_server:
        https_server.socket = context.wrap_socket(https_server.socket, server_side=True)
        threading.Thread(target=https_server.serve_forever, args=(0.01,), daemon=True).start()
        query = f"endpoint_override=127.0.0.1:{https_server.server_port}&retry_limit_seconds=5"
        store, path = resolve_location(f"s3://bucket/a?{query}")
        assert store.find_file(path) is None
        https_server.shutdown()


def test_expiry_of_temporary_keys_reaches_the_client(server: Server, tmp_path: Path) -> None:
    del os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
    expiry_time = datetime.now(UTC) + timedelta(minutes=9)
    keys = {
        "Version": 1,
        "AccessKeyId": "PROCESS",
        "SecretAccessKey": "x",
        "Expiration": expiry_time.isoformat(),
    }
    (tmp_path / ".aws").mkdir()
    (tmp_path / "keys.json").write_text(json.dumps(keys))
    (tmp_path / ".aws/config").write_text(f"[default]\ncredential_process = cat {tmp_path}/keys.json\n")
    assert choose_aws_credentials("", "")["credential_provider"]()["expires_at"] <= expiry_time
    assert "Credential=PROCESS/" in server.fetch_headers("s3://bucket/a")["authorization"]
