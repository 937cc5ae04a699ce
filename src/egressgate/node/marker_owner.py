"""Binds the marker to the copy of the node that wrote it.

A marker outlives a move, so a node that returns to its former machine would find it beside matching, old
data. `node retire` deletes it. A move without that step raises the serial of the node's certificate.
"""

from egressgate.node.disk import MARKER_FILE_NAME
from egressgate.storage.files import read_optional_file, write_file
from egressgate.storage.interfaces import Disk
from egressgate.transport.certificates import read_identity
from egressgate.transport.config import NodeConfig

SERIAL_FILE_NAME = "marker-serial"


def delete_foreign_marker(config: NodeConfig, disk: Disk) -> None:
    """Delete the marker unless this copy of the node wrote it."""
    identity = read_identity(config.tls.certificate_file)
    serial = b"%d\n" % (identity.serial if identity else 0)
    serial_file, marker_file = (
        config.runtime_directory / name for name in (SERIAL_FILE_NAME, MARKER_FILE_NAME)
    )
    if stored_serial := read_optional_file(serial_file):
        is_foreign = stored_serial != serial
    else:  # Release 0.5.0 stored no serial. A move installs a certificate after the marker's last change.
        certificate_time_ns = config.tls.certificate_file.stat().st_ctime_ns
        is_foreign = marker_file.exists() and marker_file.stat().st_mtime_ns < certificate_time_ns
    if is_foreign:
        disk.delete_marker()
    write_file(serial_file, serial)
