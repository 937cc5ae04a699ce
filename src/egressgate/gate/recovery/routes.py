"""The endpoints of `gate recover`."""

from egressgate.api import gate
from egressgate.api.log import Empty
from egressgate.api.recovery import (
    BEGIN_RECOVERY,
    COMPARE_TREE,
    FINISH_RECOVERY,
    GET_RECOVERY_PROGRESS,
    READ_PENDING_RESTORE,
    PendingRestore,
)
from egressgate.api.recovery_facts import READ_RECOVERY_FACTS, SIGN_MODEL_LOG_READ
from egressgate.api.successor import GET_PREDECESSOR
from egressgate.gate.periods import GateLog
from egressgate.gate.recovery import facts, refill, successor
from egressgate.gate.recovery.model_log_reads import sign_model_log_read
from egressgate.gate.recovery.progress import ProgressReader
from egressgate.transport.interfaces import Request
from egressgate.transport.router import Router


def add_recovery_routes(router: Router, log: GateLog) -> None:
    owner, progress_reader = ("owner",), ProgressReader(log)

    async def finish_recovery(message: PendingRestore, request: Request) -> Empty:
        await facts.confirm_declared_end(log)
        return await log.restore_check.finish_recovery(message, request)

    router.add_endpoint(READ_PENDING_RESTORE, log.restore_check.read_pending_restore, (*owner, "releaser"))
    router.add_endpoint(BEGIN_RECOVERY, log.restore_check.begin_recovery, owner)
    router.add_endpoint(
        gate.RECOVER_FROM_CHAIN, lambda message, _: refill.recover_from_chain(log, message), owner
    )
    router.add_endpoint(SIGN_MODEL_LOG_READ, lambda message, _: sign_model_log_read(log, message), owner)
    router.add_endpoint(COMPARE_TREE, lambda message, _: refill.compare_tree(log, message), owner)
    router.add_endpoint(READ_RECOVERY_FACTS, lambda message, _: facts.read_facts(log, message), owner)
    router.add_endpoint(GET_PREDECESSOR, lambda message, _: successor.read_predecessor(log, message), owner)
    router.add_endpoint(
        gate.START_SUCCESSOR, lambda message, _: successor.start_successor(log, message), owner
    )
    router.add_endpoint(FINISH_RECOVERY, finish_recovery, owner)
    router.add_endpoint(GET_RECOVERY_PROGRESS, lambda *_: progress_reader.read_progress(), owner)
