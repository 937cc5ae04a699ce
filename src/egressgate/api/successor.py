"""What a gate and an owner's command exchange instead of `recovery_facts`, if one of them is of 0.6.0."""

from egressgate.api.log import Message
from egressgate.ledger.chain import RosterNotes
from egressgate.ledger.commands import Action, BranchCharge, Withdrawal
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.transport.rpc import Endpoint

FORK_UPGRADE_ADVICE = (
    "upgrade needed: the log has forked, which only an owner's command of 0.7.0 or later recovers"
)


class BranchState(Message, frozen=True, kw_only=True):
    """The newest state of one copy of the log, witnessed or not."""

    ledger: SiteLedger
    withdrawals: list[Withdrawal]  # Each ends by the date on which it was logged.


class PredecessorQuery(Message, frozen=True, kw_only=True):
    skips_lost_witnesses: bool = False


class Predecessor(Message, frozen=True, kw_only=True):
    branches: list[BranchState]  # The gate's own, and then that of each mirror that conflicts with it.
    # The state at the last receipt that covers a period entry. Lost entries can branch off anywhere after it.
    # If the witnesses hold another branch, it is the last state that is known to precede that branch.
    receipted_ledger: SiteLedger | None
    later_actions: list[Action]  # Of every branch's commands after that receipt.
    branch_charges: list[BranchCharge] = []  # noqa: RUF012 (msgspec copies it). One for each known copy.
    lost_branch_count: int = 1  # As in `Forfeit`.
    blocking_chains: tuple[RosterNotes, ...] = ()  # Witnesses' branches that the successor must supersede.


# Role owner. Leader only.
GET_PREDECESSOR = Endpoint("/v1/predecessor", PredecessorQuery, Predecessor)
