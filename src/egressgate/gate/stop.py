"""The owner's stop, which takes effect without a signature, a witness or a shard.

1. `stop_releases` commits a setting with a new `stop_id`. `LogStore` rejects every later release.
2. `log_stops_forever` appends its entry once the log admits entries, and removes the setting once that is
   witnessed. If a restore brings the setting back, the refilled entry supersedes it in the same way.
3. A signed resume that names the `stop_id` ends it. None is accepted between steps 1 and 2.
"""

import itertools
import logging
from collections.abc import Iterator

import msgspec
from msgspec.structs import replace

from egressgate.api.policy_version import PolicyVersion
from egressgate.api.stop import MAX_LISTED_RELEASE_COUNT, StopReply, StopState, UndeliveredRelease
from egressgate.errors import RefusedError
from egressgate.gate.deliverable_entries import get_deliverable_size
from egressgate.gate.pending_stop import (
    PendingStop,
    commit_stop,
    find_stop_index,
    get_pending_stop,
    get_stored_stop,
)
from egressgate.gate.periods import GateLog, get_entry_time, update_command_time
from egressgate.gate.policy_version import STOP_COUNT_SETTING, OutdatedRequestError, get_policy_version
from egressgate.ledger.commands import STOP_ID_SIZE_BYTES
from egressgate.ledger.entries import ReleaseEntry, StopEntry, StopRole
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.node.backoff import Backoff

STOP_REFUSAL = "paused: the owner stopped releases"

logger = logging.getLogger(__name__)


async def read_stop_state(log: GateLog) -> StopState:
    await log.confirm_leadership()
    unchecked_reason = None if log.is_checked else "the witnesses have not answered yet"
    return StopState(
        stop=stop.build_message() if (stop := get_pending_stop(log)) else None,
        delay_reason=log.delay_reason or unchecked_reason or log.mirror_delay_reason,
    )


async def stop_releases(log: GateLog, requester: str, version: PolicyVersion | None) -> StopReply:
    """Commit a stop. It takes no lock and needs no rollback check, so a halted or isolated leader can."""
    await log.confirm_leadership()
    if log.store.state.is_closed:
        raise RefusedError("the owner closed this site")
    current = get_policy_version(log)
    if version is not None and (version.position, version.stop_count) < (
        current.position,
        current.stop_count,
    ):
        raise OutdatedRequestError
    stop = await _start_stop(log, requester, "owner")
    releases = list(itertools.islice(_read_undelivered_releases(log), MAX_LISTED_RELEASE_COUNT + 1))
    return StopReply(
        stop=stop.build_message(),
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
    if version.position >= current.position and not current.is_paused:
        await _start_stop(log, "the releaser's record of a lost stop", "releaser")


async def log_stops_forever(log: GateLog) -> None:
    """A leader task, which takes each stored stop through step 2 with no client to prompt it."""
    backoff = Backoff(log.environment.random)
    while True:
        await log.wait_as_leader(lambda: _is_superseded(log) or _find_unlogged_stop(log) is not None)
        await backoff.run_attempt(lambda: _advance_stop(log))


async def _advance_stop(log: GateLog) -> None:
    if _is_superseded(log):
        await commit_stop(log, None)
    elif (stop := _find_unlogged_stop(log)) is not None and stop.stop_id is None:
        await commit_stop(log, replace(stop, stop_id=_draw_stop_id(log)))  # It preceded the activation.
    else:
        async with log.open_draft(is_time_required=False) as draft:
            time_seconds = get_entry_time(log, draft, await update_command_time(log, draft))
            # A refill or a later stop may have committed during those waits.
            if (stop := _find_unlogged_stop(log)) is not None and stop.stop_id is not None:
                draft.add_entry(StopEntry(time=time_seconds, stop_id=stop.stop_id, requester=stop.role))


def _is_superseded(log: GateLog) -> bool:
    """A closure may be unwitnessed, and be discarded after a restore, so it removes no stop."""
    return (
        get_stored_stop(log) is not None and not log.store.state.is_closed and get_pending_stop(log) is None
    )


def _find_unlogged_stop(log: GateLog) -> PendingStop | None:
    """Return the pending stop if it needs an entry. A held pause from before the activation goes first."""
    if (stop := get_pending_stop(log)) is None or not log.store.state.supports_feature(LogFeature.STOP_ENTRY):
        return None
    return stop if stop.pause is None and find_stop_index(log, stop) is None else None


async def _start_stop(log: GateLog, requester: str, role: StopRole) -> PendingStop:
    # The earlier `stop_id` or held pause is dropped, because a refill may bring the resume that ended it.
    now_seconds = int(log.environment.get_time_seconds())
    earlier = get_pending_stop(log) or PendingStop(time=now_seconds, requester=requester)
    stop = PendingStop(time=earlier.time, requester=earlier.requester)
    if log.store.state.supports_feature(LogFeature.STOP_ENTRY):
        stop = replace(stop, stop_id=_draw_stop_id(log), role=role)
    await commit_stop(log, stop)
    stop_count = get_policy_version(log).stop_count + 1
    await log.commit_setting(STOP_COUNT_SETTING, msgspec.msgpack.encode(stop_count))
    logger.warning("%s stopped releases", requester, extra={"event": "stop"})
    return stop


def _draw_stop_id(log: GateLog) -> str:
    return log.environment.random.randbytes(STOP_ID_SIZE_BYTES).hex()


def _read_undelivered_releases(log: GateLog) -> Iterator[UndeliveredRelease]:
    store = log.store
    for generation, head in enumerate(store.heads):
        end = head.size if generation == store.generation else get_deliverable_size(log, generation)
        for index in range(head.delivered_size, end):
            entry = SiteLedger.decode_entry(store.read_leaf(generation, index)[0].entry)
            if isinstance(entry, ReleaseEntry):
                yield UndeliveredRelease(
                    generation=generation, index=index, window=entry.window, query=entry.query
                )
