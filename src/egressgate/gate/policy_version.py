"""The gate's side of `api/policy_version.py`. A command without a version is never outdated."""

import datetime

import msgspec

from egressgate.api.policy_version import PolicyVersion
from egressgate.errors import UnavailableError
from egressgate.gate.pending_stop import get_pending_stop
from egressgate.gate.periods import GateLog, find_reached_time
from egressgate.gate.withdrawals import find_command_index
from egressgate.ledger.commands import Resume
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.signedlog.draft import Draft

STOP_COUNT_SETTING = "stop-count/1"


class OutdatedRequestError(UnavailableError):
    def __init__(self) -> None:
        super().__init__("the request states an outdated policy version")


def get_policy_version(log: GateLog) -> PolicyVersion:
    ledger, settings = log.store.state, log.store.settings
    stop_count = msgspec.msgpack.decode(value, type=int) if (value := settings.get(STOP_COUNT_SETTING)) else 0
    return PolicyVersion(
        max(0, log.store.generation),
        ledger.next_sequence,
        stop_count,
        int(ledger.is_paused or get_pending_stop(log) is not None),
        max(ledger.time, log.estimate_time() or find_reached_time(log)) // SECONDS_PER_DAY,
    )


def build_reply_version(log: GateLog, stated: PolicyVersion | None) -> PolicyVersion:
    """Return the current version, which keeps the pause of `stated` unless a resume has followed that.

    Otherwise any later command would make a releaser forget a stop that a restore has lost.
    """
    current = get_policy_version(log)
    if stated is None or not stated.is_paused or stated.generation != current.generation:
        return current
    sequences = range(stated.sequence, current.sequence)
    if not sequences or any(_is_resume(log, sequence) for sequence in sequences):
        return current
    return current._replace(is_paused=1)


def _is_resume(log: GateLog, sequence: int) -> bool:
    leaf, _ = log.store.read_leaf(log.store.generation, find_command_index(log, sequence))
    return isinstance(msgspec.json.decode(leaf.entry, type=CommandEntry).parse_command().action, Resume)


def check_policy_version(
    version: PolicyVersion | None, draft: Draft[SiteLedger], window: datetime.date | None = None
) -> None:
    """Raise if a command was logged, a period opened or `window` began after `version`."""
    if version is None:
        return
    ledger, known_seconds = draft.state, version.day * SECONDS_PER_DAY
    if (
        version.position < (ledger.chain.roster.generation, ledger.next_sequence)
        or (ledger.period is not None and known_seconds < ledger.period.start)
        or (
            window is not None
            and convert_to_date(known_seconds) < window <= convert_to_date(draft.time_seconds)
        )
    ):
        raise OutdatedRequestError
