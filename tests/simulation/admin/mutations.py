"""Defects of the owner's commands that the admin simulator must catch."""

from unittest.mock import AsyncMock

from msgspec.structs import replace

from egressgate.admin import roster_changes
from egressgate.ledger import site_ledger
from egressgate.ledger.commands import Withdraw
from egressgate.ledger.forfeit import build_forfeited_period
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.owner import client, recovery
from egressgate.owner.successor import draft_successor
from tests.simulation.mutation_registry import MutationRegistry

MUTATIONS = MutationRegistry()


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
    "recovery-drops-stop", (client, "restore_stop_before_refill", AsyncMock(return_value=False))
)
MUTATIONS.add_mutation("revocation-is-not-confirmed", (roster_changes, "confirm_revocation", AsyncMock()))
