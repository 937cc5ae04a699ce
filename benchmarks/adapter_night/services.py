"""The programs that a large vendor runs beside its nodes: distributed MinIO, and nginx as the balancer."""

import fcntl
import os
import socket
import subprocess
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from pyarrow import fs

from egressgate.cluster.processes import ProcessTable, get_log_file
from tests.support.object_store import ENVIRONMENT
from tests.support.store_servers import MINIO_ENVIRONMENT, format_minio_url

STORE_HOST, STORE_PORT, BUCKET_NAME = "store.vendor.example", 9100, "payloads"
PUBLIC_HOST, PUBLIC_PORT = "gate.vendor.example", 8443
_SERVICE_NAMES = ("store", "balancer")
_HOSTS_FILE = Path("/etc/hosts")
_STORE_START_TIMEOUT_SECONDS = 120


class Store(NamedTuple):
    hosts: Sequence[str]
    drive_directory: Path  # It has the same path on each of `hosts`.
    set_size: int  # The drives that hold one object.
    parity_count: int  # Of those.
    drive_count: int = 1  # Of each host. A drive is a directory.


def format_store_url(prefix: str) -> str:
    return format_minio_url(f"{BUCKET_NAME}/{prefix}", f"{STORE_HOST}:{STORE_PORT}")


def add_host_name(name: str, hosts: Sequence[str]) -> None:
    """Give `name` the address of each of `hosts`, as round-robin DNS does."""
    if hosts:
        with _HOSTS_FILE.open("r+") as file:
            fcntl.flock(file, fcntl.LOCK_EX)  # Emulated hosts share the file.
            if name not in file.read():
                file.writelines(f"{socket.gethostbyname(host)} {name}\n" for host in hosts)


def start_store(directory: Path, store: Store) -> None:
    """Run this on each host of `store`. It returns once the bucket exists."""
    drives = [
        f"http://{host}:{STORE_PORT}{store.drive_directory}/drives/{host}-{index}"
        for index in range(store.drive_count)
        for host in store.hosts
    ]
    environment = MINIO_ENVIRONMENT | {
        "MINIO_CI_CD": "on",  # MinIO otherwise refuses a drive on the root file system.
        "MINIO_STORAGE_CLASS_STANDARD": f"EC:{store.parity_count}",
        "MINIO_ERASURE_SET_DRIVE_COUNT": str(store.set_size),
        "HOME": str(directory),
    }
    (store.drive_directory / "drives").mkdir(parents=True, exist_ok=True)
    subprocess.run(["chattr", "+D", store.drive_directory / "drives"], check=True)  # MinIO syncs no rename.
    command = ["minio", "server", "--quiet", "--address", f":{STORE_PORT}", *drives]
    _start_service(directory, "store", command, environment)
    create_bucket()


def create_bucket() -> None:
    """Wait until the store has started."""
    os.environ.update(ENVIRONMENT)
    deadline = time.monotonic() + _STORE_START_TIMEOUT_SECONDS
    while True:
        try:
            filesystem, _ = fs.FileSystem.from_uri(format_store_url("") + "&allow_bucket_creation=1")
            return filesystem.create_dir(BUCKET_NAME)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(1)


def start_balancer(directory: Path, ingest_node_name: str) -> None:
    prefix = directory / "vendor" / "balancer" / ingest_node_name
    # Its workers would otherwise run as nobody, who cannot enter the vendor's directory.
    command = ["nginx", "-p", str(prefix), "-c", "nginx.conf", "-e", "stderr", "-g", "daemon off; user root;"]
    _start_service(directory, "balancer", command, {})


def _start_service(
    directory: Path, name: str, command: Sequence[str], environment: Mapping[str, str]
) -> None:
    """Do nothing if the service `name` is running."""
    if (processes := ProcessTable(directory)).find_process(name):
        return
    (log_path := get_log_file(directory, name)).parent.mkdir(exist_ok=True)
    with log_path.open("ab") as log_file:
        process = subprocess.Popen(
            command,
            env={"PATH": os.environ["PATH"], **environment},
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
        )
    processes.record_process(name, process.pid)


def find_services(directory: Path) -> dict[int, str]:
    """Return the name of each running service, by its process's ID."""
    processes = ProcessTable(directory)
    return {process.pid: name for name in _SERVICE_NAMES if (process := processes.find_process(name))}
