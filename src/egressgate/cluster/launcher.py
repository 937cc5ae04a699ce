"""The parent of a cluster's nodes. It reads the node names from stdin.

Its arguments are the cluster directory and the inherited descriptor of that directory's lock. It holds the
lock until every node is recorded, so a later command finds them all even if the starting command is killed.

It imports the servers once and forks each node, so that the nodes share those pages. It closes stdout when
all are recorded, reaps them without restarting any, and exits after the last one.
"""

import codecs
import contextlib
import gc
import os
import pkgutil
import ssl
import sys
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from egressgate.cluster.clock import create_node_clock
from egressgate.cluster.processes import LAUNCHED_MESSAGE, LAUNCHER_PREFIX, ProcessTable, get_log_file
from egressgate.cluster.topology import Node, Role, load_topology
from egressgate.errors import EgressGateError
from egressgate.tlog.keys import KeyType, generate_signing_key
from egressgate.transport.certificates import create_authority

Server = Callable[[Path, Callable[[], float]], None]

_SERVERS: dict[Role, str] = {
    "gate": "egressgate.gate.server:serve_gate",
    "witness": "egressgate.witness.server:serve_witness",
    "aggregator": "egressgate.shard.server:serve_shard",
    "model-log": "egressgate.modellog.server:serve_model_log",
    "accumulator": "egressgate.releaser.accumulator.server:serve_accumulator",
    "ingest": "egressgate.shard.ingest_server:serve_ingest_node",
}


def launch_nodes(directory: Path, lock_descriptor: int, names: list[str]) -> None:
    table = ProcessTable(directory)
    # The record outlives the launcher, so that `cluster down` waits until the process has exited.
    table.record_process(f"{LAUNCHER_PREFIX}{os.getpid()}", os.getpid())
    nodes = load_topology(directory).select_by_name(set(names))
    servers = {node.role: _import_server(node.role) for node in nodes}
    _initialize_libraries()
    gc.freeze()  # A collection in a child would otherwise write to, and so copy, every inherited object.
    for node in nodes:
        if os.fork() == 0:
            _run_child(directory, table, node, servers[node.role], lock_descriptor)
    os.close(lock_descriptor)
    with contextlib.suppress(BrokenPipeError):
        os.write(sys.stdout.fileno(), LAUNCHED_MESSAGE)
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    with contextlib.suppress(ChildProcessError):
        while True:
            os.wait()


def _import_server(role: Role) -> Server:
    """Import only the roles that are started, so that restarting a witness does not load numpy."""
    server: Server = pkgutil.resolve_name(_SERVERS[role])
    return server


def _initialize_libraries() -> None:
    """Run the lazy initialisation that every node would repeat. OpenSSL reseeds after a fork."""
    codecs.lookup("utf-8-sig")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(cadata=create_authority("unused").encode_certificate().decode())
    key = generate_signing_key("unused", KeyType.ED25519)
    key.verifier.verify_message(b"", key.sign_message(b""))


def _run_child(
    directory: Path, table: ProcessTable, node: Node, serve: Server, lock_descriptor: int
) -> NoReturn:
    exit_code = 1
    try:
        # The child records itself, so no node is unrecorded even if the launcher is killed after the fork.
        os.setsid()
        table.record_process(node.name, os.getpid())
        os.close(lock_descriptor)
        with get_log_file(directory, node.name).open("ab") as log_file:
            os.dup2(log_file.fileno(), sys.stdout.fileno())
            os.dup2(log_file.fileno(), sys.stderr.fileno())
        serve(directory / node.config_file, create_node_clock(directory, node.name))
        exit_code = 0
    except EgressGateError as error:
        print(f"error: {error}", file=sys.stderr)
    except Exception:
        traceback.print_exc()
    finally:
        sys.stderr.flush()
        os._exit(exit_code)


if __name__ == "__main__":
    launch_nodes(Path(sys.argv[1]), int(sys.argv[2]), sys.stdin.read().split())
