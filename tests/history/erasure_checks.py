"""Checks that a payload is missing only on the owner's command, and that an erased one never leaves again."""

import json

from tests.history import schema
from tests.history.events import Exchange, FinalLog, Withdrawal
from tests.history.formats import parse_checkpoint
from tests.history.site_history import SiteHistory
from tests.history.site_log import convert_to_date
from tests.history.violations import Kind


def is_erased(history: SiteHistory, generation: int, index: int) -> bool:
    """Return whether the release there is erased or past retention at the time of the final checkpoint."""
    if not any(log.erasures for log in history.logs):
        return False
    note = [each.checkpoint for each in history.list_events(FinalLog) if each.source == "gate"][-1]
    time = history.logs[-1].rosters[-1].find_replica_majority_time(parse_checkpoint(note or ""))
    return any(
        log.is_erased(release.entry, convert_to_date(time or 0))
        for release in history.logs[generation].select_releases(index, index + 1)
        for log in history.logs[generation:]
    )


def is_logged_leaf(history: SiteHistory, generation: int, index: int, leaf: tuple[bytes, bytes]) -> bool:
    """Return whether the final log has `leaf`, although either may lack a payload that is erased."""
    log = history.logs[generation]
    logged = log.leaves[index : index + 1]
    for release in log.select_releases(index, index + 1):
        if release.lacks_inline_payload and leaf[1]:
            return logged[0][0] == leaf[0] and release.matches_payload(leaf[1])
    return logged == [leaf] or (
        [(entry, b"") for entry, _ in logged] == [leaf] and is_erased(history, generation, index)
    )


def check_erasure_request(history: SiteHistory, exchange: Exchange, request: object, subject: str) -> None:
    if isinstance(request, schema.AddErasureRequest):
        log = history.logs[request.generation]
        start_time = next(filter(None, (json.loads(entry)["time"] for entry, _ in log.leaves)))
        if request.start_time != start_time or all(
            log.leaves[index][0] != request.entry for index in log.erasures
        ):
            raise ValueError("it is not an erase or set-retention command of the log")
    for event in history.list_events(Withdrawal):
        if not event.is_erasure or not history.is_before(event.acknowledged_at, exchange.invoked_at):
            continue
        if isinstance(request, schema.DeliverRequest):
            indexes = [index for index, (_, payload) in enumerate(request.leaves, request.start) if payload]
        else:
            indexes = (
                [request.index] if isinstance(request, schema.DeliverChunksRequest) and request.data else []
            )
        for index in indexes:
            for release in history.logs[request.generation].select_releases(index, index + 1):
                if release.entry.overlaps_range(event.first_window, event.last_window):
                    history.violations.add(Kind.UNAUTHORISED, f"{subject} has payload {index} after {event}")
