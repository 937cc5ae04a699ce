"""The endpoints of erasure: notices to a former shard, statements, and the sizes that versions have read."""

import asyncio
from collections.abc import Awaitable, Callable

import msgspec

from egressgate.api.admission import SiteAdmission
from egressgate.api.erasure import ADD_ERASURE, READ_ERASURE, ErasureNotice, ErasureReply
from egressgate.api.expiry import ADD_MERGED_HEADS, ExpirySettings, MergedHeads
from egressgate.api.log import Empty
from egressgate.api.shard import MirrorRequest
from egressgate.api.vendor import OPERATOR_ROLES
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.erasure import ErasureStatement
from egressgate.ledger.roster import TreeHead
from egressgate.shard.erasure_rule import ErasedPayloads, ErasureFacts
from egressgate.shard.log_kinds import authorize_reader
from egressgate.shard.payload_remover import Selections
from egressgate.shard.replica import ShardReplica
from egressgate.shard.snapshot import ERASURE_KEY_PREFIX
from egressgate.tlog.keys import VerifierKey
from egressgate.transport.interfaces import Request
from egressgate.transport.router import Router


class ErasureEndpoints:
    """`confirm_chain` returns the majority's roster chain of a present or former site."""

    def __init__(
        self, replica: ShardReplica, confirm_chain: Callable[[MirrorRequest], Awaitable[RosterChain]]
    ) -> None:
        self._replica = replica
        self._store = replica.store
        self._confirm_chain = confirm_chain

    def add_routes(self, router: Router, admission: SiteAdmission) -> None:
        settings = self._replica.settings
        router.add_signed(ADD_ERASURE, self._add_notice, settings.shard, settings.key, admission)
        router.add_signed(READ_ERASURE, self._read_statement, settings.shard, settings.key, admission)
        router.add_endpoint(ADD_MERGED_HEADS, self._add_merged_heads, OPERATOR_ROLES)

    async def _add_notice(self, notice: ErasureNotice, signer: VerifierKey) -> Empty:
        chain = await self._confirm_chain(notice)
        chain.authorize_replica(signer)
        await self._replicate_facts(chain.enrolment.origin, ErasureFacts(notice.verify_policy(chain)))
        return Empty()

    async def _read_statement(self, request: MirrorRequest, signer: VerifierKey) -> ErasureReply:
        """State what a majority, and every other replica that answers, has removed from its disk."""
        chain = await self._confirm_chain(request)
        authorize_reader(chain, signer)
        await self._replica.confirm_state(ERASURE_KEY_PREFIX + (key := chain.enrolment.origin))
        if not (common := await self._find_common_removals(key)):
            return ErasureReply(statement=None)
        sizes = tuple(common[generation].expired_size for generation in sorted(common))
        starts = [
            (each, start) for each in sorted(common) if (start := common[each].declined_start) is not None
        ]
        ledgers = self._store.get_snapshot(key).get_site_ledgers()
        statement = ErasureStatement(
            origin=key,
            windows=common[max(common)].windows,
            expired_sizes=sizes if any(sizes) else (),
            time=max([self._replica.get_time_seconds(), *(ledger.time for ledger in ledgers.values())]),
            declined_starts=tuple(starts) or msgspec.UNSET,
        )
        return ErasureReply(statement=statement.sign_note(self._replica.settings.key))

    async def _find_common_removals(self, key: str) -> Selections:
        if key not in self._store.erasures.selections:
            return {0: ErasedPayloads()} if self._store.get_snapshot(key).list_site_mirrors() else {}
        reports = [report.removed for report in await self._replica.collect_removal_reports(key)]
        return next(
            (each for each in reports if all(_covers_selections(other, each) for other in reports)), {}
        )

    async def _add_merged_heads(self, message: MergedHeads, _: Request) -> ExpirySettings:
        if (days := self._replica.settings.payload_retention_days) is not None:
            calls = [self._add_merged_sizes(key, heads) for key, heads in message.heads_by_origin.items()]
            for result in await asyncio.gather(*calls, return_exceptions=True):
                if result is not None:
                    raise result
        return ExpirySettings(payload_retention_days=days)

    async def _add_merged_sizes(self, key: str, heads: tuple[TreeHead, ...]) -> None:
        """Ignore a head that contradicts the mirror's tree. The next merge reports it again."""
        sizes = [0] * len(heads)
        for mirror in (await self._replica.confirm_state(key)).list_site_mirrors():
            for head in heads[mirror.generation : mirror.generation + 1]:
                if (
                    head.size > mirror.ledger.size
                ):  # As on a former shard. No later version reads these indexes.
                    sizes[mirror.generation] = mirror.ledger.size
                elif head.root == self._store.segments.compute_root(mirror, head.size).hex():
                    sizes[mirror.generation] = head.size
        if any(sizes):
            await self._replicate_facts(key, ErasureFacts(merged_sizes=tuple(sizes)))

    async def _replicate_facts(self, key: str, facts: ErasureFacts) -> None:
        record = self._replica.store_erasure_facts(key, facts)
        await self._replica.confirm_state(ERASURE_KEY_PREFIX + key, record)


def _covers_selections(selections: Selections, other: Selections) -> bool:
    return all(
        selections.get(generation, ErasedPayloads()).covers_selection(erased)
        for generation, erased in other.items()
    )
