"""The endpoints through which the operator stores a site's roster links, which need no other confirmation."""

from egressgate.api.log import Empty
from egressgate.api.rosters import ADD_FIRST_LINK, CONFIRM_ROSTERS, ChainRequest
from egressgate.api.vendor import OPERATOR_ROLES
from egressgate.errors import AuthorizationError, UnavailableError
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.shard.peer_messages import ROSTERS_FEATURE
from egressgate.shard.records import StoreRosters
from egressgate.shard.replica import ShardReplica
from egressgate.transport.interfaces import Request
from egressgate.transport.router import Router


class OperatorLinks:
    def __init__(self, replica: ShardReplica) -> None:
        self._replica = replica

    def add_routes(self, router: Router) -> None:
        router.add_endpoint(CONFIRM_ROSTERS, self._confirm_rosters, OPERATOR_ROLES)
        router.add_endpoint(ADD_FIRST_LINK, self._add_first_link, OPERATOR_ROLES)

    async def _add_first_link(self, message: ChainRequest, _: Request) -> Empty:
        """Otherwise the site's first owner key, although rotated, could sign another one for this shard."""
        return await self._store_links(message.expand_notes(self._find_chain)[:1])

    async def _confirm_rosters(self, message: ChainRequest, _: Request) -> Empty:
        return await self._store_links(message.expand_notes(self._find_chain))

    def _find_chain(self, key: str) -> RosterChain | None:
        self._replica.require_service(key)
        return self._replica.store.get_snapshot(key).chain

    async def _store_links(self, notes: RosterNotes) -> Empty:
        replica, chain = self._replica, verify_chain(notes)
        if not replica.environment.get_revocations().is_enrolled(
            chain.enrolment, replica.settings.vendor_key
        ):
            raise AuthorizationError(f"the vendor of this service did not enrol {chain.enrolment.site}")
        stored = (await replica.confirm_state(key := chain.enrolment.origin)).chain
        if stored is None or len(chain.select_longer(stored).notes) > len(stored.notes):
            replica.require_feature(ROSTERS_FEATURE)
            start = len(stored.notes) if stored else 0
            record = replica.store_record(StoreRosters(key, start, notes[start:]))
            stored = (await replica.confirm_state(key, record)).chain
        if stored is None or len(chain.select_longer(stored).notes) > len(stored.notes):
            raise UnavailableError(f"no majority of the shard has stored roster epoch {chain.roster.epoch}")
        return Empty()
