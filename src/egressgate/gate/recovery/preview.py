"""The log that a refill would leave, replayed in memory for `gate recover --dry-run`."""

import contextlib
from dataclasses import dataclass, field

from msgspec.structs import replace

from egressgate.api.recovery_facts import LogRelation
from egressgate.errors import AuthorizationError, VerificationError
from egressgate.gate.periods import GateLog
from egressgate.gate.recovery.sources import Source
from egressgate.gate.vetoes import SourceHead
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.commands import Withdraw
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger


@dataclass(slots=True)
class Preview:
    ledger: SiteLedger
    withdrawals: list[Withdraw]
    copied_count: int = 0
    sizes: dict[int, int] = field(default_factory=dict)  # By generation, if a refill would extend it.

    def restate_source(self, source: Source) -> Source:
        """Take a longer head that the shard's entries reach for a prefix. The refill compares its root."""

        def restate_head(head: SourceHead) -> SourceHead:
            stated = head.stated
            if stated.relation is LogRelation.LONGER and stated.head.size <= self.sizes.get(
                stated.generation, -1
            ):
                return head._replace(stated=replace(stated, relation=LogRelation.PREFIX))
            return head

        return source._replace(heads=list(map(restate_head, source.heads)))


async def replay_shard_entries(log: GateLog, chain: RosterChain, preview: Preview) -> None:
    """Extend `preview` while the shard continues the log. After a refusal, the cost is an upper bound."""
    with contextlib.suppress(AuthorizationError, VerificationError):
        async for draft in log.refiller.iterate_later_pages(chain):
            if not draft.base_state.size:
                preview.withdrawals.clear()
            preview.ledger, preview.sizes[draft.state.chain.roster.generation] = draft.state, draft.state.size
            preview.copied_count += len(draft.leaves)
            preview.withdrawals += [
                action.limit_range(convert_to_date(entry.time)) if entry.time else action
                for leaf in draft.leaves
                if isinstance(entry := SiteLedger.decode_entry(leaf.entry), CommandEntry)
                and isinstance(action := entry.parse_command().action, Withdraw)
            ]
