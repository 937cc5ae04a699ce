"""What a replica tells clients about the roster, and how it enforces the roster on their certificates."""

from egressgate.api.log import RosterView
from egressgate.api.replica_serials import parse_member_id
from egressgate.errors import AuthorizationError, UnavailableError
from egressgate.gate.periods import GateLog
from egressgate.ledger.chain import RosterNotes, verify_chain
from egressgate.ledger.revocation import check_client_serial
from egressgate.transport.interfaces import Request


async def get_roster_view(log: GateLog) -> RosterView:
    """Return the committed chain. An unverified replica may have lost a replacement, and cannot vouch."""
    log.check_serving()
    return RosterView(roster_notes=log.store.state.roster_notes, leader_id=log.leader_id)


def check_client_certificate(log: GateLog, roster_notes: RosterNotes, request: Request) -> None:
    """Refuse a revoked certificate. Each request is checked, so a revocation covers open connections."""
    if not log.is_loaded:
        raise UnavailableError("this replica is loading its log and serves nothing yet")
    if (peer := request.peer) is None:
        return
    if peer.role == "gate" and roster_notes:
        replicas = dict(enumerate(verify_chain(roster_notes).roster.replicas))
        if (member_id := parse_member_id(peer)) in replicas and peer.serial < replicas[member_id].serial:
            raise AuthorizationError(f"the owner replaced this replica: {peer.name}, serial {peer.serial}")
    check_client_serial(roster_notes, peer.role, peer.serial)
