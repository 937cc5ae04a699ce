"""Runs MinIO, Azurite or fake-gcs-server on loopback, with dummy credentials and no telemetry."""

import base64
import contextlib
import os
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote

import pytest
from pyarrow import fs

from tests.support.object_store import SECRET_KEY, confine_clients

AZURE_ACCOUNT_KEY = base64.b64encode(SECRET_KEY.encode()).decode()
MINIO_ENVIRONMENT = {
    "MINIO_ROOT_USER": "dummy",
    "MINIO_ROOT_PASSWORD": SECRET_KEY,
    "MINIO_BROWSER": "off",
    "MINIO_UPDATE": "off",
}
_START_TIMEOUT_SECONDS = 120


class StoreServer(NamedTuple):
    url_template: str  # `{}` stands for BUCKET/KEY.
    filesystem: fs.FileSystem  # pyarrow's client, which shares no code with the product's.
    pid: int = 0  # Of a MinIO server.


def format_minio_url(path: str, address: str) -> str:
    """Return the URL of `path`, which is BUCKET/KEY, on the MinIO at `address`, which is HOST:PORT."""
    return f"s3://dummy:{SECRET_KEY}@{path}?endpoint_override={address}&scheme=http&region=us-east-1"


@contextlib.contextmanager
def run_minio(directory: Path, port: int | None = None) -> Iterator[StoreServer]:
    """To restart a server with its objects, pass the same `directory` and `port`."""
    port = port or _find_free_port()
    command = f"minio server data --quiet --address 127.0.0.1:{port}"
    with _run_server(command, port, directory, MINIO_ENVIRONMENT) as pid:
        template = format_minio_url("{}", f"127.0.0.1:{port}")
        yield StoreServer(
            template, fs.FileSystem.from_uri(template.format("a") + "&allow_bucket_creation=1")[0], pid
        )


@contextlib.contextmanager
def run_azurite(directory: Path) -> Iterator[StoreServer]:
    port = _find_free_port()
    command = (
        f"azurite-blob --blobHost 127.0.0.1 --blobPort {port} --silent --inMemoryPersistence "
        "--disableTelemetry --skipApiVersionCheck"
    )
    with _run_server(command, port, directory, {"AZURITE_ACCOUNTS": f"dummy:{AZURE_ACCOUNT_KEY}"}):
        host = f"127.0.0.1:{port}"
        filesystem = fs.AzureFileSystem(
            "dummy",
            account_key=AZURE_ACCOUNT_KEY,
            blob_storage_authority=host,
            blob_storage_scheme="http",
            dfs_storage_authority=host,
            dfs_storage_scheme="http",
        )
        yield StoreServer(f"abfs://dummy:{quote(AZURE_ACCOUNT_KEY)}@{host}/{{}}?enable_tls=false", filesystem)


@contextlib.contextmanager
def run_fake_gcs_server(directory: Path) -> Iterator[StoreServer]:
    port = _find_free_port()
    command = (
        f"fake-gcs-server -backend memory -scheme http -host 127.0.0.1 -port {port} -log-level error "
        f"-public-host 127.0.0.1:{port} -external-url http://127.0.0.1:{port}"
    )
    with _run_server(command, port, directory, {}):
        template = f"gs://anonymous@{{}}?endpoint_override=127.0.0.1:{port}&scheme=http&retry_limit_seconds=5"
        yield StoreServer(template, fs.FileSystem.from_uri(template.format("a") + "&project_id=dummy")[0])


def _find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


@contextlib.contextmanager
def _run_server(command: str, port: int, directory: Path, environment: dict[str, str]) -> Iterator[int]:
    def is_listening() -> bool:
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", port)) == 0

    arguments = command.split()
    if shutil.which(arguments[0]) is None:
        pytest.skip(f"{arguments[0]} is not installed")
    environment = environment | {"PATH": os.environ["PATH"], "HOME": str(directory)}
    with (
        subprocess.Popen(arguments, cwd=directory, env=environment) as process,
        confine_clients(port),
    ):
        try:
            deadline = time.monotonic() + _START_TIMEOUT_SECONDS
            while not is_listening():
                assert process.poll() is None and time.monotonic() < deadline, f"{command} did not start"
                time.sleep(0.05)
            yield process.pid
        finally:
            process.kill()
