"""The options that describe a budget, shared by `site join`, `policy set-budget` and `plan`."""

from dataclasses import asdict, dataclass
from typing import Annotated

import typer

from egressgate.cli.common import check_utf8
from egressgate.ledger.commands import SetBudget
from egressgate.owner.policy import DEFAULT_BUDGET, build_budget

MaxQueryCountOption = Annotated[
    int, typer.Option("--max-queries", min=1, help="Refuse a plan file with more queries than this.")
]


@dataclass(frozen=True)
class BudgetOptions:
    epsilon: Annotated[str | None, typer.Option(help="The privacy budget of one period; at first 8.")] = None
    delta: Annotated[
        str | None, typer.Option(help="The delta at which epsilon is stated; at first 1e-6.")
    ] = None
    period_length: Annotated[
        str | None,
        typer.Option(
            "--period",
            metavar="week|month|quarter|year",
            callback=check_utf8,
            help="A UTC period; at first a quarter.",
        ),
    ] = None
    runs_per_period: Annotated[
        int | None, typer.Option(help="The runs that share a period's budget equally.")
    ] = None

    def build_budget(self, base: SetBudget = DEFAULT_BUDGET) -> SetBudget:
        return build_budget(base, **asdict(self))
