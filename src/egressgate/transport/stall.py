"""Tells a peer's stall from this machine's own saturation. Pure: the caller passes the time."""

import math

from egressgate.transport.timing import MAX_TIMER_LATENESS_SECONDS, STALL_SAMPLE_SECONDS

_WINDOW_SECONDS = 4 * STALL_SAMPLE_SECONDS


class StallTimer:
    """Extends a timeout, by at most `max_extension_seconds`, while the caller's timers fire late.

    Late timers show that this machine is saturated. That delays every process on it, and whatever saturates
    it probably delays the peers too.
    """

    def __init__(self, max_extension_seconds: float, pause_seconds: float = 0.0) -> None:
        """Each sample adds to a saturation, so a late one is followed by `pause_seconds`."""
        self._pause_seconds = pause_seconds
        self._max_extension_seconds = max_extension_seconds
        self._window_start_time = -math.inf  # No sample since then has been late.

    def get_confirmation_time(self, due_time: float) -> float:
        """Return when a timeout that expires at `due_time` counts, unless another timer is late."""
        end_time = max(due_time, self._window_start_time + _WINDOW_SECONDS)
        return min(end_time, due_time + self._max_extension_seconds)

    def get_wakeup_time(self, due_time: float, now: float) -> float:
        """Return the time of the next sample."""
        sample_time = max(now, due_time - _WINDOW_SECONDS, self._window_start_time) + STALL_SAMPLE_SECONDS
        return min(sample_time, self.get_confirmation_time(due_time))

    def record_wakeup(self, wakeup_time: float, now: float) -> None:
        if now - wakeup_time > MAX_TIMER_LATENESS_SECONDS:
            self._window_start_time = now + self._pause_seconds
