"""Retirement of a node on its old machine, so that a move never leaves two nodes running with one key.

Two witnesses with one key could cosign both branches of a fork, and two copies of a replica could vote twice
(journal/public-url-and-moves.md).
"""

from pathlib import Path

import msgspec

from egressgate.admin.doctor_checks import check_peer_port
from egressgate.errors import InputError, RefusedError
from egressgate.node.disk import MARKER_FILE_NAME, lock_directory
from egressgate.node.event_loop import run_event_loop
from egressgate.provision.layout import NodeLayout
from egressgate.storage.files import sync_directory
from egressgate.transport.config import TlsConfig
from egressgate.transport.retirement_code import compute_retirement_code


class NodeFilesConfig(msgspec.Struct, frozen=True):
    """The part of any role's `node.toml` that a move reads."""

    name: str
    data_directory: Path
    runtime_directory: Path
    tls: TlsConfig


def retire_node(config: NodeFilesConfig) -> str:
    """Rename the stopped node's TLS key, without which it cannot start. Return its retirement code."""
    if not config.data_directory.is_dir():
        raise InputError(
            f"data_directory {config.data_directory} does not exist, so {config.name} does not run from this "
            "copy of its directory; run the command on the node's machine"
        )
    with lock_directory(config.data_directory):  # Fails if the node is still running.
        # It would verify this copy's old data if the node moved back before a reboot.
        (config.runtime_directory / MARKER_FILE_NAME).unlink(missing_ok=True)
        if config.tls.key_file.exists():
            config.tls.key_file.rename(get_retired_key_file(config.tls))
            sync_directory(config.tls.key_file.parent)
    return compute_retirement_code(config.tls)


def check_retirement(node: NodeLayout, tls: TlsConfig, retirement_code: str | None) -> None:
    """Raise `RefusedError` if the old copy of `node` may run. Without a code, its disk must be destroyed."""
    address = node.address.format_socket(0)
    if retirement_code is None:
        if run_event_loop(check_peer_port(address)).status == "ok":
            raise RefusedError(
                f"{address} accepts connections, so {node.name} may be running; stop it, and run "
                "`egressgate node retire` on its machine"
            )
    elif retirement_code != compute_retirement_code(tls):
        raise RefusedError(
            f"the retirement code {retirement_code!r} is not that of {node.name} at {address}; run "
            "`egressgate node retire` on that machine"
        )


def get_retired_key_file(tls: TlsConfig) -> Path:
    return tls.key_file.with_name(f"{tls.key_file.name}.retired")
