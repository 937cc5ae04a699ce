"""Keeps the hosts of one run in step. It carries measurements only, and has no authentication."""

import contextlib
import socket
import time
from typing import Any, BinaryIO

import msgspec

from benchmarks.fleet_hosts import FIRST_PORT

BARRIER_PORT = FIRST_PORT - 1  # Outside the nodes' ports, so that no packet filter matches it.
TIMEOUT_SECONDS = 600


class Barrier:
    def __init__(self, host: str, hosts: list[str], stack: contextlib.ExitStack) -> None:
        self._host = host
        self.is_server = host == hosts[0]
        if self.is_server:
            with socket.create_server((host, BARRIER_PORT), backlog=len(hosts)) as listener:
                listener.settimeout(TIMEOUT_SECONDS)
                connections = [listener.accept()[0] for _ in hosts[1:]]
        else:
            connections = [_connect_to_server(hosts[0])]
        self._streams: list[BinaryIO] = []
        for connection in connections:
            stack.enter_context(connection).settimeout(TIMEOUT_SECONDS)
            self._streams.append(stack.enter_context(connection.makefile("rwb")))

    def exchange_values(self, value: Any = None) -> dict[str, Any]:
        """Wait until every host has called this, and return each host's `value` as decoded JSON."""
        values = {self._host: msgspec.to_builtins(value)}
        if self.is_server:
            values |= self._receive_values()
            self._send_values(values)
            return values
        self._send_values(values)
        return self._receive_values()

    def _send_values(self, values: dict[str, Any]) -> None:
        for stream in self._streams:
            stream.write(msgspec.json.encode(values) + b"\n")
            stream.flush()

    def _receive_values(self) -> dict[str, Any]:
        values = {}
        for stream in self._streams:
            if not (line := stream.readline()):
                raise ConnectionError("another host left the run; see its output")
            values |= msgspec.json.decode(line)
        return values


def _connect_to_server(host: str) -> socket.socket:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_connection((host, BARRIER_PORT))
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)
