"""Establishes whether a node holds all that its group has confirmed, which its data alone cannot show."""

import socket
import time

import msgspec

from egressgate.admin.backup.log_snapshot import LogSnapshot
from egressgate.admin.node_status import call_own_node, get_local_address
from egressgate.api.node_status import CONFIRM_COPY, ConfirmedCopy
from egressgate.errors import UnavailableError
from egressgate.node.marker_owner import read_node_marker
from egressgate.node.restore import HEADER_FILE_NAME
from egressgate.raft import storage as raft_storage
from egressgate.shard import record_log
from egressgate.transport.config import NodeConfig
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, POLL_INTERVAL_SECONDS

_UNVERIFIED_PROBLEM = (
    "the node is unverified: it has not caught up since a reboot, a restore or a loss of data"
)


class NodeState(msgspec.Struct, frozen=True):
    """With neither `problem` nor `confirmed`, the node may be behind its group."""

    problem: str | None = None
    confirmed: ConfirmedCopy | None = None


class StateCheck:
    """Create it before the log is read, so that the log has every record that the evidence names."""

    def __init__(self, config: NodeConfig, role: str, deadline: float) -> None:
        self._marker_position: tuple[int, bytes] | None = None
        if role == "witness":  # It need not be current, and after a restore it catches up on each log.
            self._state = NodeState()
        elif (state := _ask_running_node(config, deadline)) is not None:
            self._state = state
        else:
            self._marker_position = _read_marker_position(config, role)
            self._state = NodeState(None if self._marker_position else _UNVERIFIED_PROBLEM)

    def compare_log(self, log: LogSnapshot | None) -> NodeState:
        if log is not None and log.damaged_index is None:
            if self._marker_position and not log.contains_prefix(*self._marker_position):
                return NodeState(_UNVERIFIED_PROBLEM)
            if (confirmed := self._state.confirmed) and log.last_index < confirmed.record_index:
                return NodeState(f"the node's log on disk lacks record {confirmed.record_index}")
        return self._state


def _ask_running_node(config: NodeConfig, deadline: float) -> NodeState | None:
    """Return None if the node is stopped."""
    while _is_listening(config):
        try:
            timeout_seconds = max(deadline - time.monotonic(), 2 * CALL_TIMEOUT_SECONDS)
            return NodeState(confirmed=call_own_node(config, CONFIRM_COPY, timeout_seconds))
        except UnavailableError as error:
            if time.monotonic() >= deadline:
                return NodeState(f"the node may be behind its group: {error}")
        time.sleep(POLL_INTERVAL_SECONDS)
    return None


def _is_listening(config: NodeConfig) -> bool:
    address = get_local_address(config.listen)
    try:
        socket.create_connection((address.host, address.port), CALL_TIMEOUT_SECONDS).close()
    except OSError as error:
        return isinstance(error, TimeoutError)
    return True


def _read_marker_position(config: NodeConfig, role: str) -> tuple[int, bytes] | None:
    if (config.data_directory / HEADER_FILE_NAME).exists():  # Its next start deletes the marker.
        return None
    content = read_node_marker(config)
    if role == "shard":
        return record_log.decode_marker(content)
    marker = raft_storage.decode_marker(content)
    return (marker.log_index, marker.log_digest) if marker else None
