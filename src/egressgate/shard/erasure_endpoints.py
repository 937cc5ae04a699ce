"""The endpoints of erasure: proofs for a former shard, statements, and the sizes that versions have read."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping

import msgspec

from egressgate.api.erasure import (
    ADD_ERASURE_PROOF,
    READ_ERASURE,
    READ_MIRROR_SIZES,
    ErasureProof,
    ErasureReply,
    MirrorSizes,
)
from egressgate.api.expiry import ADD_MERGED_HEADS, ExpirySettings, MergedHeads
from egressgate.api.log import Empty
from egressgate.api.shard import MirrorRequest
from egressgate.api.vendor import OPERATOR_ROLES
from egressgate.authorization.admission import SiteAdmission
from egressgate.errors import VerificationError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.commands import Erase
from egressgate.ledger.erasure import (
    MAX_ERASURE_RULE_COUNT,
    ErasedWindows,
    ErasurePolicy,
    ErasureStatement,
    combine_erasure_policies,
)
from egressgate.ledger.roster import TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.shard.erasure_rule import ErasedPayloads, ErasureFacts, find_retention_end_time
from egressgate.shard.link_rule import LinkRule
from egressgate.shard.payload_remover import Selections
from egressgate.shard.replica import ShardReplica
from egressgate.shard.snapshot import ERASURE_KEY_PREFIX
from egressgate.tlog.keys import VerifierKey
from egressgate.transport.interfaces import Request
from egressgate.transport.router import Router


class ErasureEndpoints:
    """`confirm_chain` returns the majority's roster chain of a present or former site."""

    def __init__(
        self,
        replica: ShardReplica,
        confirm_chain: Callable[[MirrorRequest, VerifierKey], Awaitable[RosterChain]],
        links: LinkRule,
    ) -> None:
        self._replica = replica
        self._store = replica.store
        self._confirm_chain = confirm_chain
        self._links = links

    def add_routes(self, router: Router, admission: SiteAdmission) -> None:
        options = (self._replica.settings.shard, self._replica.settings.key, admission)
        router.add_signed(ADD_ERASURE_PROOF, self._add_proof, *options)
        router.add_signed(READ_ERASURE, self._read_statement, *options)
        router.add_signed(READ_MIRROR_SIZES, self._read_sizes, *options)
        router.add_endpoint(ADD_MERGED_HEADS, self._add_merged_heads, OPERATOR_ROLES)

    async def _add_proof(self, proof: ErasureProof, signer: VerifierKey) -> Empty:
        chain = await self._confirm_chain(proof, signer)
        chain.authorize_replica(signer)
        key = chain.enrolment.origin
        confirmed_chain = await self._links.select_confirmed_chain(chain, self._store.get_snapshot(key))
        facts = ErasureFacts(proof.verify_policy(confirmed_chain))
        # Each replica checks this alone, so their union can exceed the limit. Nothing else depends on it.
        stored = self._store.erasures.get_facts(key)
        rule_limit = max(MAX_ERASURE_RULE_COUNT, stored.policy.count_rules())
        if stored.merge_facts(facts).policy.count_rules() > rule_limit:
            detail = f"a shard stores at most {MAX_ERASURE_RULE_COUNT} separate erased ranges of a site"
            raise VerificationError("erasure-count", detail)
        await self._replicate_facts(key, facts)
        return Empty()

    async def _read_statement(self, request: MirrorRequest, signer: VerifierKey) -> ErasureReply:
        """State what a majority, and every other replica that answers, has removed from its disk."""
        chain = await self._confirm_chain(request, signer)
        await self._replica.confirm_state(ERASURE_KEY_PREFIX + (key := chain.enrolment.origin))
        if not (common := await self._find_common_removals(key)):
            return ErasureReply(statement=None)
        sizes = tuple(common[generation].expired_size for generation in sorted(common))
        starts = [
            (each, start) for each in sorted(common) if (start := common[each].declined_start) is not None
        ]
        ledgers = self._store.get_snapshot(key).get_site_ledgers()
        windows, facts = _select_common_windows(common, ledgers), self._store.erasures.get_facts(key)
        # The clocks of a majority have reached that time. An earlier one would state a premature erasure.
        end_time = find_retention_end_time(ledgers, facts, windows.ended_through)
        statement = ErasureStatement(
            origin=key,
            windows=windows,
            expired_sizes=sizes if any(sizes) else (),
            time=max(
                [self._replica.get_time_seconds(), end_time, *(ledger.time for ledger in ledgers.values())]
            ),
            declined_starts=tuple(starts) or msgspec.UNSET,
        )
        return ErasureReply(statement=statement.sign_note(self._replica.settings.key))

    async def _read_sizes(self, request: MirrorRequest, signer: VerifierKey) -> MirrorSizes:
        chain = await self._confirm_chain(request, signer)
        ledgers = self._store.get_snapshot(chain.enrolment.origin).get_site_ledgers()
        return MirrorSizes(sizes={generation: ledger.size for generation, ledger in ledgers.items()})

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


def _select_common_windows(selections: Selections, ledgers: Mapping[int, SiteLedger]) -> ErasedWindows:
    """Return the windows of which no generation keeps a payload.

    An ended log's late `erase` binds no successor, but counts if each successor has closed its windows.
    A successor without `closed_through` has opened no period, so it has no release.
    """
    windows = selections[max(selections)].windows
    ranges = [
        each
        for generation, selection in selections.items()
        for each in selection.windows.ranges
        if all(
            Erase(last_window=ledger.closed_through).covers_range(each)
            for later, ledger in ledgers.items()
            if later > generation and ledger.closed_through is not None
        )
    ]
    policy = combine_erasure_policies([ErasurePolicy(ranges=(*windows.ranges, *ranges))])
    return msgspec.structs.replace(windows, ranges=policy.ranges)


def _covers_selections(selections: Selections, other: Selections) -> bool:
    return all(
        selections.get(generation, ErasedPayloads()).covers_selection(erased)
        for generation, erased in other.items()
    )
