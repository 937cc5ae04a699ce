"""A gate that was restored from `node backup` admits no release until `gate recover` has read its sources.

The witnesses and the shards may have been restored too, and only the owner's archive has an unwitnessed stop.
It sends no release's payload either, because the restore may have lost that payload's erasure.
It logs only a pause or a format's activation: a merge takes any other command as proof of every withdrawal.
"""

from egressgate.api.recovery import RESTORED_REASON
from egressgate.errors import UnavailableError
from egressgate.gate.periods import GateLog


def is_restore_settled(log: GateLog) -> bool:
    return log.restore_check.is_checked and not log.restore_check.needs_recovery


def describe_restore_delay(log: GateLog) -> str | None:
    return RESTORED_REASON if log.restore_check.needs_recovery else log.restore_check.delay_reason


def require_settled_restore(log: GateLog) -> None:
    if not is_restore_settled(log):
        raise UnavailableError(describe_restore_delay(log) or "the leader is checking for a restore")
