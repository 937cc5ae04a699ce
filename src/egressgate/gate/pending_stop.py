"""A stop that no witnessed entry holds yet: a replicated setting, which needs only a replica majority."""

import msgspec

from egressgate.api.stop import Stop
from egressgate.gate.periods import GateLog
from egressgate.ledger.commands import StopId
from egressgate.ledger.entries import StopRole, format_stop_key
from egressgate.signedlog.records import STOP_SETTING


class PendingStop(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    time: int  # By the leader's wall clock.
    requester: str  # The name in the requester's certificate.
    pause: str | None = None  # See `held_pause.py`.
    # These two are set only in a log with stop entries, because only then can every replica decode them.
    stop_id: StopId | None = None
    role: StopRole = "owner"

    def build_message(self) -> Stop:
        return Stop(time=self.time, requester=self.requester, pause=self.pause)


def get_stored_stop(log: GateLog) -> PendingStop | None:
    value = log.store.settings.get(STOP_SETTING)
    return None if value is None else msgspec.msgpack.decode(value, type=PendingStop)


def get_pending_stop(log: GateLog) -> PendingStop | None:
    """Return the stored stop, unless its witnessed entry or the site's closure has superseded it."""
    if (stop := get_stored_stop(log)) is None or log.store.state.is_closed:
        return None
    index = find_stop_index(log, stop)
    return stop if index is None or index >= log.store.head.witnessed_size else None


def find_stop_index(log: GateLog, stop: PendingStop) -> int | None:
    return log.store.find_index(log.store.generation, format_stop_key(stop.stop_id)) if stop.stop_id else None


async def commit_stop(log: GateLog, stop: PendingStop | None) -> None:
    """Replace the stored stop. It raises `UnavailableError` if another change commits first."""
    await log.commit_setting(STOP_SETTING, None if stop is None else msgspec.msgpack.encode(stop))
