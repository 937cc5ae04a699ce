"""The endpoints through which the operator stores a site's roster links, which need no other confirmation."""

from egressgate.api.log import Empty
from egressgate.api.rosters import ADD_FIRST_LINK, CONFIRM_ROSTERS, MAX_SUFFIX_LINK_COUNT, ChainRequest
from egressgate.api.vendor import OPERATOR_ROLES
from egressgate.errors import AuthorizationError, RefusedError, UnavailableError
from egressgate.ledger.abandoned_branches import find_fork_epoch, list_revoked_readers
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.shard.claimed_origins import is_claim_replaceable
from egressgate.shard.records import StoreRosters
from egressgate.shard.replica import ShardReplica
from egressgate.shard.snapshot import ERASURE_KEY_PREFIX, Snapshot
from egressgate.tlog.keys import VerifierKey
from egressgate.transport.interfaces import Request
from egressgate.transport.router import Router


class OperatorLinks:
    def __init__(self, replica: ShardReplica) -> None:
        self._replica = replica

    def add_routes(self, router: Router) -> None:
        router.add_endpoint(ADD_FIRST_LINK, self._add_first_link, OPERATOR_ROLES)

    async def _add_first_link(self, message: ChainRequest, _: Request) -> Empty:
        """Otherwise the site's first owner key, although rotated, could sign another one for this shard."""
        notes = message.expand_notes(lambda _: None)[:1]
        await _store_links(self._replica, _verify_enrolled_chain(self._replica, notes))
        return Empty()


class ConfirmedChains:
    """The last chain of each log that `vendor confirm-rosters` has sent to this process."""

    def __init__(self, replica: ShardReplica) -> None:
        self._replica = replica
        self._chains: dict[str, RosterChain] = {}  # By `Enrolment.origin`.

    def add_routes(self, router: Router) -> None:
        router.add_endpoint(CONFIRM_ROSTERS, self._confirm_rosters, OPERATOR_ROLES)

    def is_unrevoked(self, key: str, signer: VerifierKey) -> bool:
        """Return whether the log with `key` has a confirmed chain, and that has not revoked `signer`."""
        return key in self._chains and signer.encode() not in list_revoked_readers(self._chains[key])

    def find_branch(self, snapshot: Snapshot) -> RosterChain | None:
        """Return the confirmed chain while it supersedes the stored one, or has a read grant for it."""
        chain = self._chains.get(snapshot.key)
        stored = snapshot.chain
        is_granted = chain and stored and (chain.supersedes_branch(stored) or chain.may_read_branch(stored))
        return chain if is_granted else None

    async def _confirm_rosters(self, message: ChainRequest, _: Request) -> Empty:
        """Another branch stays in memory, because only its first delivery replaces the stored one."""
        chain = _verify_enrolled_chain(self._replica, message.expand_notes(self._chains.get))
        stored = (await self._replica.confirm_state(key := chain.enrolment.origin)).chain
        shard = self._replica.settings.shard
        is_named = any(mirror.shard == shard for mirror in chain.list_mirrors())
        if is_named and not (stored and find_fork_epoch(stored.notes, chain.notes)):
            await _store_links(self._replica, chain)
        self._chains[key] = chain
        return Empty()


def _verify_enrolled_chain(replica: ShardReplica, notes: RosterNotes) -> RosterChain:
    chain = verify_chain(notes)
    if not replica.is_enrolled(chain.enrolment):
        raise AuthorizationError(f"the vendor of this service did not enrol {chain.enrolment.site}")
    return chain


async def _store_links(replica: ShardReplica, chain: RosterChain) -> None:
    stored = (await replica.confirm_state(key := chain.enrolment.origin)).chain
    if stored is not None and not replica.is_enrolled(stored.enrolment):
        await replica.confirm_state(ERASURE_KEY_PREFIX + key)
        if not is_claim_replaceable(replica.store, key, replica.is_enrolled):
            raise RefusedError(
                f"{replica.settings.shard} holds entries or erasures that a former vendor key has enrolled "
                f"under the origin of {chain.enrolment.site}; use another shard"
            )
        stored = None
    if stored is None or len(chain.select_longer(stored).notes) > len(stored.notes):
        for start in range(len(stored.notes) if stored else 0, len(chain.notes), MAX_SUFFIX_LINK_COUNT):
            page = StoreRosters(key, start, chain.notes[start : start + MAX_SUFFIX_LINK_COUNT])
            stored = (await replica.confirm_state(key, replica.store_record(page))).chain
    if stored is None or len(chain.select_longer(stored).notes) > len(stored.notes):
        raise UnavailableError(f"no majority of the shard has stored roster epoch {chain.roster.epoch}")
