"""Calls of the model log whose timeout restarts while its leader copies files."""

import contextlib
from collections.abc import Awaitable, Callable
from typing import TypeVar

from egressgate.api import vendor
from egressgate.api.awaited_servers import call_log_endpoint
from egressgate.api.log import Empty
from egressgate.authorization.vouching import VouchedGroupClient
from egressgate.errors import UnavailableError
from egressgate.ledger.chain import RosterNotes
from egressgate.limits import MAX_FILE_CHUNK_COUNT
from egressgate.transport.group_client import GroupClient
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS

MAX_RESTART_COUNT = MAX_FILE_CHUNK_COUNT

Result = TypeVar("Result")


async def call_while_copying(
    group: GroupClient | VouchedGroupClient,
    call_leader: Callable[[], Awaitable[Result]],
    timeout_seconds: float,
) -> Result:
    """Repeat `call_leader`, which is idempotent and has `timeout_seconds`, while there is progress."""

    async def fetch_progress() -> vendor.CopyProgress | None:
        with contextlib.suppress(UnavailableError):
            return await group.call(
                vendor.READ_COPY_PROGRESS, Empty(), min(timeout_seconds / 2, CALL_TIMEOUT_SECONDS)
            )
        return None

    progress = await fetch_progress()
    for _ in range(MAX_RESTART_COUNT):
        try:
            return await call_leader()
        except UnavailableError:
            earlier_progress, progress = progress, await fetch_progress()
            if progress in (None, earlier_progress):
                raise
    return await call_leader()


async def refill_model_log(
    group: GroupClient,
    archived_notes: RosterNotes,
    timeout_seconds: float,
    roster_entries: vendor.RosterEntries | None = None,
) -> vendor.RecoveryResult:
    request = vendor.RecoveryRequest(roster_notes=archived_notes, roster_entries=roster_entries)
    return await call_while_copying(
        group,
        lambda: call_log_endpoint(group, vendor.RECOVER_MODEL_LOG, request, timeout_seconds),
        timeout_seconds,
    )
