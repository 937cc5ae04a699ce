"""An import ends when its connection is lost, even if the kernel does not notice that."""

import socket
import subprocess
import sys
from pathlib import Path

import pytest

from egressgate.releaser.importing import socket_watchdog
from tests.open_bugs.test_open_bugs import NAMESPACE_COMMAND, NAMESPACE_SCRIPT, skip_without_requirements

SCRIPT = Path(__file__).with_name("import_hangs_behind_dropping_queue.py")


def test_import_ends_if_the_local_queue_drops_every_packet() -> None:
    skip_without_requirements(SCRIPT.read_text())
    command = [*NAMESPACE_COMMAND, "sh", "-c", NAMESPACE_SCRIPT, "sh", sys.executable, str(SCRIPT)]
    process = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=300)
    assert process.returncode == 0, process.stdout + process.stderr


@pytest.mark.skipif(sys.platform != "linux", reason="the watchdog runs only on Linux")
def test_socket_without_a_completed_handshake_is_not_expired() -> None:
    with socket.socket() as connection:  # Its times of reception are those of the kernel's start.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT):
            connection.setsockopt(socket.IPPROTO_TCP, option, 1)
        assert not socket_watchdog._is_expired(connection)
