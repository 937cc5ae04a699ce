"""The endpoints that store a log's roster chain, and that tell it to the witnesses."""

import contextlib

from egressgate.api.log import Empty
from egressgate.api.rosters import ADD_ROSTER, MAX_SUFFIX_LINK_COUNT, ChainRequest
from egressgate.api.witness import (
    READ_KNOWN_CHECKPOINTS,
    READ_KNOWN_CHECKPOINTS_BATCH,
    KnownCheckpoints,
    KnownCheckpointsBatch,
    LogQuery,
    LogQueryBatch,
    build_reply_batch,
)
from egressgate.errors import (
    ConflictError,
    UnavailableError,
)
from egressgate.shard.records import (
    StoreRosters,
)
from egressgate.shard.replica import ShardReplica
from egressgate.shard.site_access import SiteAccess
from egressgate.shard.snapshot import (
    Snapshot,
)
from egressgate.tlog.keys import VerifierKey
from egressgate.transport.error_body import OverloadedError
from egressgate.transport.fair_share import FairShare
from egressgate.transport.interfaces import Request
from egressgate.transport.router import Router


class RosterEndpoints:
    def __init__(self, replica: ShardReplica, access: SiteAccess) -> None:
        self._replica = replica
        self._store = replica.store
        self._access = access
        self._query_share = FairShare()  # By the site that an unsigned query names.
        self._roster_share = FairShare()

    def add_routes(self, router: Router) -> None:
        settings = self._replica.settings
        router.add_signed(ADD_ROSTER, self._add_rosters, settings.shard, settings.key)
        self._access.links.confirmed_chains.add_routes(router)
        router.add_endpoint(READ_KNOWN_CHECKPOINTS, self._read_known_checkpoints, None)
        router.add_endpoint(READ_KNOWN_CHECKPOINTS_BATCH, self._read_known_batch, None)

    async def _add_rosters(self, message: ChainRequest, signer: VerifierKey) -> Empty:
        """Put the links on a majority, whatever the site's quota, and also if it has left this shard."""
        self._replica.log.require_loaded()
        notes = message.expand_notes(self._access.find_chain)
        chain, shard_name = self._access.admission.verify_site_chain(notes), self._replica.settings.shard
        snapshot = self._store.get_snapshot(key := chain.enrolment.origin)
        if snapshot.chain is None and all(mirror.shard != shard_name for mirror in chain.list_mirrors()):
            # These links may precede a move to this shard. They are stored once a later page has that move.
            self._access.links.keep_unconfirmed_chain(chain)
            if len(message.roster_notes) < MAX_SUFFIX_LINK_COUNT:
                raise ConflictError(f"{chain.enrolment.site} is not enrolled on {shard_name}")
            return Empty()
        self._access.select_chain(notes, snapshot, accepts_former_site=True)
        # Anyone can replay stored links, so a replay does not use the share of new ones.
        size_bytes = sum(map(len, message.roster_notes))
        await self._roster_share.wait_for_turn((key, len(notes) > _count_links(snapshot)), size_bytes)
        snapshot, chain = await self._access.confirm_site(notes, None, accepts_former_site=True)
        if snapshot.chain is not None and chain.supersedes_branch(snapshot.chain):
            raise ConflictError("the shard keeps its roster branch until the successor log delivers an entry")
        if (start := _count_links(snapshot)) < len(notes):
            if (confirmation := await self._access.links.confirm_links(chain, snapshot)).link_count < len(
                notes
            ):
                error = confirmation.build_error(chain)
                if (
                    is_page := len(message.roster_notes) >= MAX_SUFFIX_LINK_COUNT
                    and not confirmation.is_denied
                ):
                    self._access.links.keep_unconfirmed_chain(chain)
                # After a conflict, a gate sends the links with its entries, which can prove them.
                raise (
                    ConflictError(str(error))
                    if is_page or signer in chain.roster.list_replica_keys()
                    else error
                )
            for index in range(start, len(notes), MAX_SUFFIX_LINK_COUNT):
                page = StoreRosters(key, index, notes[index : index + MAX_SUFFIX_LINK_COUNT])
                snapshot, _ = await self._access.confirm_site(
                    notes, self._replica.store_record(page), accepts_former_site=True
                )
        if _count_links(snapshot) < len(notes):
            raise UnavailableError(f"no majority of the shard has stored roster epoch {len(notes) - 1}")
        return Empty()

    async def _read_known_checkpoints(self, query: LogQuery, _: Request) -> KnownCheckpoints:
        """Answer without a majority: the witness that asks verifies each checkpoint."""
        self._replica.log.require_loaded()
        mirror = self._store.find_mirror(query.origin)
        snapshot = self._store.get_snapshot(mirror.ledger.chain.enrolment.origin if mirror else query.origin)
        branch = self._access.links.confirmed_chains.find_branch(
            snapshot
        )  # The witnesses then accept its successor.
        chain = branch if branch and not branch.ends_with_read_grant else snapshot.chain
        if chain is not None and chain.enrolment.is_model_log:
            mirror = None  # Its checkpoints are not witnessed, and any site could ask.
        reply = KnownCheckpoints(
            roster_notes=chain.notes if chain else (), checkpoints=[mirror.checkpoint] if mirror else []
        )
        if chain is not None:
            self._query_share.refuse_debtor(chain.enrolment.origin)
            self._query_share.charge_client(chain.enrolment.origin, reply.count_bytes(), request_count=1)
        return reply

    async def _read_known_batch(self, batch: LogQueryBatch, request: Request) -> KnownCheckpointsBatch:
        replies: dict[LogQuery, KnownCheckpoints] = {}
        for query in batch.queries:
            with contextlib.suppress(OverloadedError):
                replies[query] = await self._read_known_checkpoints(query, request)
        return build_reply_batch(map(replies.get, batch.queries))


def _count_links(snapshot: Snapshot) -> int:
    return len(snapshot.chain.notes) if snapshot.chain else 0
