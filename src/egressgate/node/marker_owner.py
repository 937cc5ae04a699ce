"""Binds the marker to the copy of the node that wrote it.

A marker outlives a move, so a node that returns to its former machine would find it beside matching, old
data. `node retire` deletes it. A move without that step raises the serial of the node's certificate.
"""

from egressgate.node.disk import MARKER_FILE_NAME, read_marker_file
from egressgate.storage.files import read_optional_file, write_file
from egressgate.storage.interfaces import Disk
from egressgate.transport.certificates import read_identity
from egressgate.transport.config import NodeConfig

SERIAL_FILE_NAME = "marker-serial"


def delete_foreign_marker(config: NodeConfig, disk: Disk) -> None:
    """Delete the marker unless this copy of the node wrote it."""
    if _is_marker_foreign(config, serial := _read_serial(config)):
        disk.delete_marker()
    write_file(config.runtime_directory / SERIAL_FILE_NAME, serial)


def read_node_marker(config: NodeConfig) -> bytes | None:
    """Return the marker that the node's next start would find. It changes nothing."""
    is_foreign = _is_marker_foreign(config, _read_serial(config))
    return None if is_foreign else read_marker_file(config.runtime_directory / MARKER_FILE_NAME)


def _read_serial(config: NodeConfig) -> bytes:
    identity = read_identity(config.tls.certificate_file)
    return b"%d\n" % (identity.serial if identity else 0)


def _is_marker_foreign(config: NodeConfig, serial: bytes) -> bool:
    if stored_serial := read_optional_file(config.runtime_directory / SERIAL_FILE_NAME):
        return stored_serial != serial
    # Release 0.5.0 stored no serial. A move installs a certificate after the marker's last change.
    marker_file = config.runtime_directory / MARKER_FILE_NAME
    return (
        marker_file.exists()
        and marker_file.stat().st_mtime_ns < config.tls.certificate_file.stat().st_ctime_ns
    )
