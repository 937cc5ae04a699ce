"""Defects of the owner's commands that the admin simulator must catch."""

from unittest.mock import AsyncMock

from msgspec.structs import replace

from egressgate.admin import roster_changes
from egressgate.authorization.missed_revocations import MissedRevocations
from egressgate.gate.recovery import refill as gate_recovery
from egressgate.ledger import site_ledger
from egressgate.ledger.commands import Withdraw
from egressgate.ledger.forfeit import build_forfeited_period
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.ledger.roster import TreeHead
from egressgate.owner import client
from egressgate.owner.recovery import command as recovery
from egressgate.owner.recovery import cost, decision
from egressgate.owner.recovery.successor import draft_successor
from egressgate.tlog.merkle import EMPTY_ROOT
from tests.simulation.mutation_registry import MutationRegistry

MUTATIONS = MutationRegistry()


def _open_period_without_closing(ledger, entry, open_period=site_ledger.SiteLedger._open_period):
    open_period(ledger, entry)
    ledger.closed_through = None


def _forfeit_one_day(forfeit, time_seconds):
    return replace(build_forfeited_period(forfeit, time_seconds), end=time_seconds + SECONDS_PER_DAY)


def _draft_without_withdrawals(*arguments):
    draft = draft_successor(*arguments)
    return draft._replace(actions=[each for each in draft.actions if not isinstance(each[0], Withdraw)])


MUTATIONS.add_mutation(
    "successor-forfeits-one-day", (site_ledger, "build_forfeited_period", _forfeit_one_day)
)
MUTATIONS.add_mutation(
    "successor-drops-withdrawals", (recovery, "draft_successor", _draft_without_withdrawals)
)
MUTATIONS.add_mutation(
    "recovery-drops-stop", (recovery, "restore_stop_before_refill", AsyncMock(return_value=False))
)
MUTATIONS.add_mutation(
    "revocation-is-not-confirmed",
    (roster_changes, "confirm_revocation", AsyncMock()),
    (MissedRevocations, "check_reader", AsyncMock()),
)
MUTATIONS.add_mutation("fork-counts-as-one-branch", (decision, "_count_branches", lambda *_: 1))
MUTATIONS.add_mutation("bounded-forfeit-is-empty", (cost, "_compute_lost_spend", lambda *_: (0, 0)))
MUTATIONS.add_mutation("repeated-command-is-not-archived", (client, "confirm_logged_action", AsyncMock()))
MUTATIONS.add_mutation(
    "recovery-starts-no-successor", (recovery, "start_successor", AsyncMock(return_value=None))
)
MUTATIONS.add_mutation(
    "successor-names-no-checkpoint",
    (gate_recovery, "select_last_witnessed", lambda *_: TreeHead(0, EMPTY_ROOT.hex())),
    (decision, "_select_declared_end", lambda *_: (0, TreeHead(0, EMPTY_ROOT.hex()))),
)
MUTATIONS.add_mutation(
    "lifetime-cap-is-ignored", (site_ledger.SiteLedger, "compute_remaining_lifetime_rho", lambda _: None)
)
MUTATIONS.add_mutation(
    "successor-closes-no-window", (site_ledger.SiteLedger, "_open_period", _open_period_without_closing)
)
