"""Exits with 0 if `outcomes import --sql` ends although the importing machine's own queue drops its packets.

Linux takes such a drop for local congestion, so no keepalive probe counts. The URI shortens the keepalive
timeouts. In `control`, the interface goes down instead. It needs a network namespace and `tc`.
"""

import socket
import struct
import subprocess
import sys
import tempfile

SERVER_HOST, TIMEOUT_SECONDS = "127.0.0.1", 15
KEEPALIVES = "keepalives_idle=1&keepalives_interval=1&keepalives_count=2&tcp_user_timeout=3000"


def accept_session(server: socket.socket) -> socket.socket:
    """Complete PostgreSQL's start-up, and return once the first query has arrived."""
    connection, _ = server.accept()
    connection.recv(4096)
    for kind, body in ((b"R", bytes(4)), (b"S", b"client_encoding\0UTF8\0"), (b"Z", b"I")):
        connection.sendall(kind + struct.pack("!I", 4 + len(body)) + body)
    assert connection.recv(4096)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)  # No retransmission remains pending.
    return connection


with socket.create_server((SERVER_HOST, 5432)) as server, tempfile.TemporaryDirectory() as output_directory:
    uri = f"postgresql://user@{SERVER_HOST}/db?sslmode=disable&gssencmode=disable&{KEEPALIVES}"
    options = "--table", "tasks", "--window", "2026-12-10", "--window-column", "day"
    command = [sys.executable, "-m", "egressgate", "outcomes", "import", "--sql", uri, *options]
    with subprocess.Popen([*command, "--output", output_directory]) as process, accept_session(server):
        fault = "tc qdisc add dev lo root pfifo limit 0"
        if "control" in sys.argv:
            fault = "ip link set lo down"
        subprocess.run(fault.split(), check=True)
        try:
            sys.exit(0 if process.wait(TIMEOUT_SECONDS) == 75 else 2)
        except subprocess.TimeoutExpired:
            process.kill()
            print(f"expected exit code 75 within {TIMEOUT_SECONDS} s; got a running command")
            sys.exit(1)
