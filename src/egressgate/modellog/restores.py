"""A restore of the model log loses registered withdrawals and stored rosters, which its mirror lacks.

Merges therefore read the time of the newest restore, and `model recover` stores the moves that shards list.
"""

import functools

import msgspec

from egressgate.api.log import Empty
from egressgate.api.restores import (
    FINISH_MODEL_RECOVERY,
    READ_RESTORE_TIME,
    READ_SITE_MOVES,
    RestoreTime,
    SiteMoves,
)
from egressgate.api.vendor import OPERATOR_ROLES
from egressgate.api.witness import LogQuery
from egressgate.errors import UnavailableError
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.modellog.enrolments import select_enrolments
from egressgate.signedlog.log import SignedLog
from egressgate.transport.interfaces import Request
from egressgate.transport.router import Router
from egressgate.transport.timing import PEER_TIMEOUT_SECONDS

_MOVES_SETTING = "site-moves/1"
_MovesByOrigin = dict[str, list[str]]


async def record_restore(log: SignedLog[ModelLedger]) -> None:
    """The first step of `model recover`. Merges work from the refill on, even if a later step fails."""
    await log.confirm_leadership()
    await log.restore_check.commit_unrecorded_restore(lambda: log.halt_reason is not None)


class RestoreEndpoints:
    def __init__(self, log: SignedLog[ModelLedger]) -> None:
        self._log = log

    def add_routes(self, router: Router) -> None:
        router.add_endpoint(READ_RESTORE_TIME, self._read_restore_time, OPERATOR_ROLES)
        router.add_endpoint(FINISH_MODEL_RECOVERY, self._finish_recovery, OPERATOR_ROLES)
        router.add_endpoint(READ_SITE_MOVES, self._read_moves, None)

    async def _read_restore_time(self, _message: Empty, _: Request) -> RestoreTime:
        await self._log.confirm_leadership()
        if not await self._wait_for_check():
            return RestoreTime(time=int(self._log.environment.get_time_seconds()))
        return RestoreTime(time=restore.time if (restore := self._log.restore_check.get_restore()) else None)

    async def _finish_recovery(self, message: SiteMoves, _: Request) -> Empty:
        log = self._log
        await record_restore(log)
        stored = _decode_moves(log.store.settings.get(_MOVES_SETTING))
        moves = dict(stored)
        for note, enrolment in select_enrolments(log, message.enrolments).items():
            moves[enrolment.origin] = sorted({*moves.get(enrolment.origin, ()), note})
        if moves != stored:
            await log.commit_setting(_MOVES_SETTING, msgspec.msgpack.encode(moves))
        await log.restore_check.commit_recovery()
        return Empty()

    async def _read_moves(self, query: LogQuery, _: Request) -> SiteMoves:
        self._log.require_leadership()
        check = self._log.restore_check
        if not await self._wait_for_check():
            raise UnavailableError(check.delay_reason or "the model log's leader is starting")
        if check.needs_recovery:
            raise UnavailableError(
                "the model log was restored from a backup; the vendor must run `egressgate model recover`"
            )
        moves = _decode_moves(self._log.store.settings.get(_MOVES_SETTING))
        return SiteMoves(enrolments=tuple(moves.get(query.origin, ())))

    async def _wait_for_check(self) -> bool:
        check = self._log.restore_check
        await self._log.wait_as_leader(
            lambda: check.is_checked or bool(check.delay_reason), PEER_TIMEOUT_SECONDS
        )
        return check.is_checked


@functools.lru_cache(maxsize=1)
def _decode_moves(value: bytes | None) -> _MovesByOrigin:
    return msgspec.msgpack.decode(value, type=_MovesByOrigin) if value else {}
