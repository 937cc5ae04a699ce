"""The owner's stop: a replicated setting outside the tree, so it needs no signature, witness or shard.

1. `stop_releases` commits it. `LogStore` rejects every client's release that follows it in the Raft log.
2. `hold_pause` adds the owner's signed pause, which the leader then logs as soon as it can.
3. `end_stop` removes it once that pause is in the log, where only a signed resume ends it.

A resume is refused during a stop, and the pause uses up the next sequence number. So no resume that was
signed before the stop can end it. Nor can one whose client began earlier, and so states a lower stop count.
"""

import itertools
import logging
from collections.abc import Iterator

import msgspec

from egressgate.api.policy_version import PolicyVersion
from egressgate.api.stop import (
    MAX_LISTED_RELEASE_COUNT,
    Stop,
    StopReply,
    StopState,
    UndeliveredRelease,
)
from egressgate.errors import ConflictError, RefusedError
from egressgate.gate.periods import GateLog
from egressgate.gate.policy_version import STOP_COUNT_SETTING, OutdatedRequestError, get_policy_version
from egressgate.ledger.commands import Command
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.statement import parse_statement
from egressgate.signedlog.log import refuse_invalid_entry
from egressgate.signedlog.records import STOP_SETTING

STOP_FEATURE = "stop"
STOP_REFUSAL = "paused: the owner stopped releases"

logger = logging.getLogger(__name__)


def get_stop(log: GateLog) -> Stop | None:
    """Return the committed stop, unless closing the site has superseded it."""
    value = log.store.settings.get(STOP_SETTING)
    return None if value is None or log.store.state.is_closed else msgspec.msgpack.decode(value, type=Stop)


def get_held_pause(log: GateLog) -> str | None:
    return stop.pause if (stop := get_stop(log)) else None


async def read_stop_state(log: GateLog) -> StopState:
    await log.confirm_leadership()
    unchecked_reason = None if log.is_checked else "the witnesses have not answered yet"
    return StopState(stop=get_stop(log), delay_reason=log.delay_reason or unchecked_reason)


async def stop_releases(log: GateLog, requester: str, version: PolicyVersion | None) -> StopReply:
    """Commit a stop. It takes no lock and needs no rollback check, so a halted or isolated leader can."""
    await log.confirm_leadership()
    if log.store.state.is_closed:
        raise RefusedError("the owner closed this site")
    await log.features.require_feature(STOP_FEATURE)
    current = get_policy_version(log)
    if version is not None and (version.position, version.stop_count) < (
        current.position,
        current.stop_count,
    ):
        raise OutdatedRequestError
    stop = await _start_stop(log, requester)
    releases = list(itertools.islice(_read_undelivered_releases(log), MAX_LISTED_RELEASE_COUNT + 1))
    return StopReply(
        stop=stop,
        undelivered_releases=releases[:MAX_LISTED_RELEASE_COUNT],
        has_more_releases=len(releases) > MAX_LISTED_RELEASE_COUNT,
    )


async def repeat_lost_stop(log: GateLog, version: PolicyVersion) -> None:
    """Stop releases if the releaser has seen a stop or a pause that a restore of the replicas has lost.

    The log has passed the rollback check, so no resume that followed `version` can be missing from it.
    """
    if not version.is_paused or log.store.state.is_closed:
        return
    current = get_policy_version(log)
    if (
        version.position >= current.position
        and not current.is_paused
        and log.features.is_enabled(STOP_FEATURE)
    ):
        await _start_stop(log, "the releaser's record of a lost stop")


async def _start_stop(log: GateLog, requester: str) -> Stop:
    # A held pause is dropped. After a restore, the refill may bring back the resume that followed it.
    earlier = get_stop(log) or Stop(time=int(log.environment.get_time_seconds()), requester=requester)
    stop = msgspec.structs.replace(earlier, pause=None)
    await _commit_stop(log, stop)
    stop_count = get_policy_version(log).stop_count + 1
    await log.commit_setting(STOP_COUNT_SETTING, msgspec.msgpack.encode(stop_count))
    logger.warning("%s stopped releases", requester, extra={"event": "stop"})
    return stop


async def hold_pause(log: GateLog, pause_note: str) -> None:
    """During a stop, keep the signed pause, if it is the log's next command."""
    if (stop := get_stop(log)) is None or stop.pause == pause_note:
        return
    ledger, roster = log.store.state, log.store.state.chain.roster
    with refuse_invalid_entry():
        command = parse_statement(pause_note, Command).verify_signer(roster.owner_key)
    if (command.origin, command.sequence) != (roster.origin, ledger.next_sequence):
        raise ConflictError(f"the next command of {roster.origin} has sequence {ledger.next_sequence}")
    await _commit_stop(log, msgspec.structs.replace(stop, pause=pause_note))


async def drop_pause(log: GateLog, pause_note: str) -> None:
    """Keep the stop without `pause_note`, which the log can no longer accept."""
    if (stop := get_stop(log)) is not None and stop.pause == pause_note:
        await _commit_stop(log, msgspec.structs.replace(stop, pause=None))


async def end_stop(log: GateLog, logged_note: str) -> None:
    """End the stop if `logged_note`, a command that is in the log, is its pause."""
    if get_held_pause(log) == logged_note:
        await _commit_stop(log, None)


async def _commit_stop(log: GateLog, stop: Stop | None) -> None:
    value = None if stop is None else msgspec.msgpack.encode(stop)
    await log.commit_setting(STOP_SETTING, value)


def _read_undelivered_releases(log: GateLog) -> Iterator[UndeliveredRelease]:
    """Omit ended generations, which deliver no entry that lacks a receipt."""
    store, generation = log.store, log.store.generation
    for index in range(store.head.delivered_size, store.head.size):
        entry = SiteLedger.decode_entry(store.read_leaf(generation, index)[0].entry)
        if isinstance(entry, ReleaseEntry):
            yield UndeliveredRelease(
                generation=generation, index=index, window=entry.window, query=entry.query
            )
