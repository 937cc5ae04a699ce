"""Tells a lost TCP connection from a slow server, by the kernel's acknowledgements.

The kernel of an overloaded or paused server still acknowledges segments and keepalive probes. A cut link, or
a firewall that has forgotten the connection, drops both.
"""

import math
import socket

from egressgate.transport.sockets import TransferState, enable_keepalive
from egressgate.transport.timing import HTTP_KEEPALIVE_INTERVAL_SECONDS, MIN_OVERDUE_SECONDS


def get_acknowledgement_timeout(state: TransferState) -> float:
    """Linux delays an acknowledgement by up to one further round trip. The average includes such delays."""
    return max(MIN_OVERDUE_SECONDS, 2.5 * state.min_round_trip_seconds, 1.5 * state.round_trip_seconds)


class LossDetector:
    """Watches one established connection. All times are loop times."""

    def __init__(self, tcp_socket: socket.socket) -> None:
        self.socket = tcp_socket
        self.probe_time = math.inf  # When the frequent probes started.

    def start_probes(self, now: float) -> None:
        """Make the kernel send a probe after each second of silence, which is its minimum."""
        if self.probe_time == math.inf:
            self.probe_time = now
            enable_keepalive(self.socket, 1)

    def stop_probes(self) -> None:
        if self.probe_time < math.inf:
            self.probe_time = math.inf
            enable_keepalive(self.socket, HTTP_KEEPALIVE_INTERVAL_SECONDS)

    def get_loss_time(self, state: TransferState, send_time: float, now: float) -> float:
        """Return when the connection counts as lost, unless a packet arrives first.

        The caller has been waiting since `send_time`. A long wait starts the probes.
        """
        if now >= send_time + MIN_OVERDUE_SECONDS:
            self.start_probes(now)
        arrival_time = now - state.silence_seconds
        # The kernel's timer for a probe is up to 8% late.
        departure_time = max(arrival_time + 1.1, min(self.probe_time, now))
        if state.has_unacknowledged_data:
            departure_time = min(departure_time, max(arrival_time, send_time, now - state.busy_seconds))
        return departure_time + get_acknowledgement_timeout(state)
