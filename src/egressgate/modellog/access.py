"""Refuses revoked operator certificates, also on a replica whose log lacks the revocation.

`roster revoke-certificate` gives the link to every running replica. A process that starts later may have an
old disk, so it serves the operator only once it leads a complete log, or has asked the witnesses or mirror.
"""

from egressgate.api.awaited_servers import GET_AWAITED_SERVERS
from egressgate.api.exclusion import EXCLUDE_MEMBER, READ_MEMBERSHIP
from egressgate.api.log import CHANGE_ROSTER, Empty
from egressgate.api.model_log import READ_MODEL_HEAD
from egressgate.api.rosters import ChainRequest
from egressgate.api.vendor import OPERATOR_ROLES, READ_COMMITTED_CHAIN, RECOVER_MODEL_LOG
from egressgate.authorization.replica_serials import check_replica_serial
from egressgate.errors import EgressGateError, NotLeaderError, UnavailableError
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.revocation import check_client_serial
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.signedlog.log import SignedLog
from egressgate.transport.interfaces import Request

# These repair a log that has lost its witnesses or its mirror, and act only on owner-signed rosters.
_REPAIR_PATHS = frozenset(
    each.path for each in (CHANGE_ROSTER, READ_COMMITTED_CHAIN, RECOVER_MODEL_LOG, GET_AWAITED_SERVERS)
)
_END_INDEX = 2**32  # A page of the mirror that starts here has rosters and no leaves.


class ModelLogAccess:
    def __init__(self, log: SignedLog[ModelLedger]) -> None:
        self._log = log
        self._outside_notes: RosterNotes = ()
        self._is_current = False

    async def check_request(self, request: Request) -> None:
        peer = request.peer
        if peer is not None and peer.role == "model-log" and self._log.is_loaded:
            check_replica_serial(self._log.store.state.roster_notes, peer)
        if peer is None or peer.role not in OPERATOR_ROLES or request.path == READ_MODEL_HEAD.path:
            return
        file_serial = self._log.environment.get_revocations().minimum_operator_serial
        # After a power cut, a replica may have applied no roster, and applies none before the exclusion.
        if request.path in (READ_MEMBERSHIP.path, EXCLUDE_MEMBER.path) and self._log.is_loaded:
            notes = self._log.store.state.roster_notes and self._get_chain().notes
            check_client_serial(notes, peer.role, peer.serial, file_serial)
            return
        check_client_serial(self._get_chain().notes, peer.role, peer.serial, file_serial)
        if not self._is_current and request.path not in _REPAIR_PATHS:
            await self._confirm_chain()
            self._is_current = True
            check_client_serial(self._get_chain().notes, peer.role, peer.serial, file_serial)

    async def add_rosters(self, message: ChainRequest, _: Request) -> Empty:
        chain = self._get_chain()
        self._add_chain(chain.select_longer(verify_chain(message.expand_notes(lambda _: chain))).notes)
        self._log.environment.get_revocations().require_newest_key(self._get_chain())
        return Empty()

    def _get_chain(self) -> RosterChain:
        if not self._log.is_loaded or not (notes := self._log.store.state.roster_notes):
            raise UnavailableError("this replica is catching up and serves nothing yet")
        return verify_chain(self._outside_notes if self._outside_notes[: len(notes)] == notes else notes)

    def _add_chain(self, notes: RosterNotes) -> None:
        known_notes = self._get_chain().notes
        if notes[: len(known_notes)] == known_notes:
            self._outside_notes = verify_chain(notes).notes

    async def _confirm_chain(self) -> None:
        log, reason = self._log, "this replica has not confirmed its roster"
        try:
            await log.confirm_leadership()
            return log.require_complete_log()
        except NotLeaderError:
            pass
        except UnavailableError as error:
            reason = str(error)
        try:
            if not await log.fetch_witness_chains(self._add_chain):
                notes = log.store.state.roster_notes
                self._add_chain(notes + (await log.fetch_mirror_page(_END_INDEX)).later_roster_notes)
        except EgressGateError as error:
            raise UnavailableError(f"{reason}; neither a witness quorum nor the mirror answered") from error
