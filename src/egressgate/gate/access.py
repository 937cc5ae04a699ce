"""What a replica tells clients about the roster, and how it enforces the roster on their certificates."""

from egressgate.api.exclusion import READ_MEMBERSHIP
from egressgate.api.gate import GET_DELIVERY, GET_ROSTER
from egressgate.api.log import RosterView
from egressgate.api.node_status import READ_BUILD_INFO
from egressgate.authorization.replica_serials import check_replica_serial
from egressgate.errors import NotLeaderError, UnavailableError
from egressgate.gate.missed_rosters import MissedRosters
from egressgate.gate.periods import GateLog
from egressgate.gate.reads import is_read_path
from egressgate.ledger.chain import RosterNotes
from egressgate.ledger.revocation import check_client_serial
from egressgate.transport.interfaces import Request

# Their replies hold no entry, and an operator needs them during an outage.
_DIAGNOSTIC_PATHS = frozenset(
    each.path for each in (GET_ROSTER, GET_DELIVERY, READ_BUILD_INFO, READ_MEMBERSHIP)
)


async def get_roster_view(log: GateLog) -> RosterView:
    """Return the committed chain. An unverified replica may have lost a replacement, and cannot vouch."""
    log.check_serving()
    return RosterView(roster_notes=log.store.state.roster_notes, leader_id=log.leader_id)


async def authorize_client(log: GateLog, rosters: MissedRosters, request: Request) -> None:
    """Like `check_client_certificate`, but fail closed while this replica may have missed a revocation.

    The owner must be able to stop and to repair a gate that reaches nobody, and signs every other change.
    """
    is_confirmed = True
    if (peer := request.peer) is not None and peer.role != "gate" and request.path not in _DIAGNOSTIC_PATHS:
        if is_read_path(request.path) or (peer.role != "owner" and _leads_incomplete_log(log)):
            is_confirmed = await rosters.confirm_rosters()
        elif _leads_incomplete_log(log):
            await rosters.request_optional_check()
    check_client_certificate(log, rosters.get_roster_notes(), request)
    if not is_confirmed:
        raise UnavailableError(
            "this replica may have missed a revocation, and serves nothing until a replica majority with "
            "complete logs, a witness quorum or the shard answers it"
            + (f": {log.delay_reason}" if log.delay_reason else "")
        )


def _leads_incomplete_log(log: GateLog) -> bool:
    """A follower forwards every request but a read, and a complete log has every revocation."""
    try:
        log.require_complete_log()
    except UnavailableError as error:
        return not isinstance(error, NotLeaderError)
    return False


def check_client_certificate(log: GateLog, roster_notes: RosterNotes, request: Request) -> None:
    """Refuse a revoked certificate. Each request is checked, so a revocation covers open connections."""
    if not log.is_loaded:
        raise UnavailableError("this replica is loading its log and serves nothing yet")
    if (peer := request.peer) is None:
        return
    if peer.role == "gate":
        check_replica_serial(roster_notes, peer)
    # Only the owner is served without a check for missed revocations, so the file has no other role.
    file_serial = log.environment.get_revocations().minimum_operator_serial if peer.role == "owner" else 0
    check_client_serial(roster_notes, peer.role, peer.serial, file_serial)
