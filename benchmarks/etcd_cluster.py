"""Three etcd members on loopback, with default timing, reached through etcd's JSON gateway."""

import asyncio
import base64
import contextlib
import json
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

from egressgate.cluster.ports import LOOPBACK_HOST, allocate_ports
from egressgate.errors import UnavailableError
from egressgate.transport.config import OutboundConfig
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.interfaces import HttpClient, Request

MEMBER_COUNT = 3
REQUEST_TIMEOUT_SECONDS = 0.5
READY_TIMEOUT_SECONDS = 60


class EtcdCluster:
    def __init__(self, binary: str, directory: Path, http: HttpClient) -> None:
        self._binary = binary
        self._directory = directory
        self._http = http
        ports = allocate_ports(MEMBER_COUNT)
        self._client_urls = [f"http://{LOOPBACK_HOST}:{port}" for port in ports]
        self._peer_urls = [f"http://{LOOPBACK_HOST}:{port + 1}" for port in ports]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def get_data_directory(self, member_id: int) -> Path:
        return self._directory / str(member_id)

    def start_member(self, member_id: int) -> None:
        options = {
            "name": member_id,
            "data-dir": self.get_data_directory(member_id),
            "listen-client-urls": self._client_urls[member_id],
            "advertise-client-urls": self._client_urls[member_id],
            "listen-peer-urls": self._peer_urls[member_id],
            "initial-advertise-peer-urls": self._peer_urls[member_id],
            "initial-cluster": ",".join(f"{index}={url}" for index, url in enumerate(self._peer_urls)),
        }
        command = [self._binary, *(f"--{name}={value}" for name, value in options.items())]
        self.processes[member_id] = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    async def put_key(self, member_id: int, key: bytes) -> None:
        await self._call_member(member_id, "kv/put", key=base64.b64encode(key).decode(), value="MQ==")

    async def has_key(self, member_id: int, key: bytes) -> bool:
        return "kvs" in await self._call_member(member_id, "kv/range", key=base64.b64encode(key).decode())

    async def wait_for_leader(self) -> int:
        """Return the leader's member ID, once every member can commit a write."""
        async with asyncio.timeout(READY_TIMEOUT_SECONDS):
            while True:
                with contextlib.suppress(UnavailableError):
                    for member_id in range(MEMBER_COUNT):
                        await self.put_key(member_id, b"ready")
                    for member_id in range(MEMBER_COUNT):
                        status = await self._call_member(member_id, "maintenance/status")
                        if status.get("leader") == status["header"]["member_id"]:
                            return member_id
                await asyncio.sleep(0.1)

    async def _call_member(self, member_id: int, path: str, **fields: str) -> Any:
        request = Request("POST", f"/v3/{path}", json.dumps(fields).encode())
        response = await self._http.send_request(
            self._client_urls[member_id], request, REQUEST_TIMEOUT_SECONDS
        )
        if response.status != 200:
            raise UnavailableError(f"etcd answered HTTP {response.status}")
        return json.loads(response.body)


@contextlib.asynccontextmanager
async def run_etcd_cluster(binary: str, directory: Path) -> AsyncIterator[EtcdCluster]:
    async with create_outbound_client(OutboundConfig()) as http:
        cluster = EtcdCluster(binary, directory, http)
        try:
            for member_id in range(MEMBER_COUNT):
                cluster.start_member(member_id)
            yield cluster
        finally:
            for process in cluster.processes.values():
                process.kill()
                process.wait()
