"""Refuses the revoked certificates of operators and ingest nodes.

Every shard stores the model log's roster chain, which records them, under one fixed key. Each request reads
that key from a majority, so a replica that has missed a revocation cannot serve its certificate. The
endpoints for a shard that has no majority use the replica's own copy.
"""

from egressgate.api.exclusion import EXCLUDE_MEMBER, READ_MEMBERSHIP
from egressgate.api.log import Empty
from egressgate.api.rosters import ADD_VENDOR_ROSTER, ChainRequest
from egressgate.api.vendor import OPERATOR_ROLES
from egressgate.authorization.ingest_nodes import IngestNodeAccess
from egressgate.errors import AuthorizationError, UnavailableError
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.revocation import check_client_serial
from egressgate.shard.records import StoreRosters
from egressgate.shard.removed_sites import VENDOR_CHAIN_KEY, enforce_removals
from egressgate.shard.replica import ShardReplica
from egressgate.transport.interfaces import Request
from egressgate.transport.router import Router


class ShardAccess:
    def __init__(self, replica: ShardReplica) -> None:
        self._replica = replica
        self._ingest_nodes = IngestNodeAccess(replica.environment)

    def add_routes(self, router: Router) -> None:
        router.add_endpoint(ADD_VENDOR_ROSTER, self._add_rosters, OPERATOR_ROLES)
        self._ingest_nodes.add_routes(router)

    async def check_request(self, request: Request) -> None:
        if (peer := self._ingest_nodes.identify_client(request)) is not None and peer.role in OPERATOR_ROLES:
            if request.path in (READ_MEMBERSHIP.path, EXCLUDE_MEMBER.path):
                self._replica.log.require_loaded()
                chain = self._replica.store.get_snapshot(VENDOR_CHAIN_KEY).chain
            else:
                chain = (await self._replica.confirm_state(VENDOR_CHAIN_KEY)).chain
            file_serial = self._replica.environment.get_revocations().minimum_operator_serial
            check_client_serial(chain.notes if chain else (), peer.role, peer.serial, file_serial)

    async def _add_rosters(self, message: ChainRequest, _: Request) -> Empty:
        replica = self._replica
        stored = (await replica.confirm_state(VENDOR_CHAIN_KEY)).chain
        chain = verify_chain(message.expand_notes(lambda _: stored))
        if not chain.enrolment.is_model_log or chain.enrolment.vendor_key != replica.settings.vendor_key:
            raise AuthorizationError(f"{chain.enrolment.origin} is not the model log of this shard's vendor")
        notes, start = chain.select_longer(stored or chain).notes, len(stored.notes) if stored else 0
        if start < len(notes):
            record = replica.store_record(StoreRosters(VENDOR_CHAIN_KEY, start, notes[start:]))
            stored = (await replica.confirm_state(VENDOR_CHAIN_KEY, record)).chain
        if stored is None or stored.notes[: len(notes)] != notes:
            raise UnavailableError(f"no majority of the shard has stored roster epoch {len(notes) - 1}")
        await enforce_removals(replica)
        replica.environment.get_revocations().require_newest_key(chain)
        return Empty()
