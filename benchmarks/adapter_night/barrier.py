"""Lets separate machines agree on when each step of a run starts and ends."""

import contextlib
import json
import select
import socket
import threading
import time
from collections.abc import Sequence

_PORT = 9200
_CONNECT_TIMEOUT_SECONDS = 600
_CONNECT_INTERVAL_SECONDS = 0.2

Position = tuple[int, int]  # The index of a step, and of a barrier in that step.


class FleetBarrier:
    """The first of `hosts` coordinates. No machine waits for one that has exited or skipped a position."""

    def __init__(self, host: str, hosts: Sequence[str]) -> None:
        if host == hosts[0]:
            listener = socket.create_server(("0.0.0.0", _PORT), backlog=len(hosts))
            threading.Thread(target=_coordinate_machines, args=(listener, len(hosts))).start()
        self._connection = _connect_to_coordinator(hosts[0])
        self._position, self._has_arrived = (0, 0), False

    def close(self) -> None:
        self._connection.close()

    def start_step(self, index: int) -> None:
        if self._has_arrived:
            self.wait_for_machines()
        self._position = (index, 0)

    def have_machines_arrived(self) -> bool:
        """Arrive at the next position without waiting there. `wait_for_machines` then passes it."""
        if not self._has_arrived:
            self._connection.sendall(json.dumps(self._position).encode() + b"\n")
            self._has_arrived = True
        return bool(select.select([self._connection], [], [], 0)[0])

    def wait_for_machines(self) -> float:
        """Return the POSIX time at which the last machine arrived at the next position."""
        self.have_machines_arrived()
        arrival_time = float(_read_line(self._connection))
        self._position, self._has_arrived = (self._position[0], self._position[1] + 1), False
        return arrival_time


def _read_line(connection: socket.socket) -> bytes:
    """Return no bytes at the end of the stream. A peer sends one line at a time, so buffering loses none."""
    with contextlib.suppress(ConnectionError), connection.makefile("rb") as file:
        return file.readline()
    return b""


def _connect_to_coordinator(host: str) -> socket.socket:
    deadline = time.monotonic() + _CONNECT_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(ConnectionRefusedError):
            return socket.create_connection((host, _PORT))
        time.sleep(_CONNECT_INTERVAL_SECONDS)
    raise TimeoutError(f"{host}:{_PORT} accepted no connection in {_CONNECT_TIMEOUT_SECONDS} s")


def _coordinate_machines(listener: socket.socket, machine_count: int) -> None:
    """Once every machine waits, release those at the earliest position."""
    with listener:
        running = [listener.accept()[0] for _ in range(machine_count)]
    positions: dict[socket.socket, Position] = {}
    while True:
        positions |= {machine: json.loads(line) for machine in running if (line := _read_line(machine))}
        if not positions:
            return
        earliest, reply = min(positions.values()), f"{time.time()}\n".encode()
        running = [machine for machine, position in positions.items() if position == earliest]
        for machine in running:
            del positions[machine]
            with contextlib.suppress(ConnectionError):
                machine.sendall(reply)
