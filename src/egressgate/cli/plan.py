"""`egressgate plan`."""

import json
from pathlib import Path
from typing import Annotated

import typer

from egressgate.cli.budget_options import (
    BudgetOptions,
    MaxQueryCountOption,
)
from egressgate.cli.common import (
    JsonOption,
    TimeoutOption,
    create_app,
    format_example,
    print_result,
)
from egressgate.cli.option_groups import expand_option_groups
from egressgate.cli.plan_vendor import publish_proposal, simulate_plan
from egressgate.errors import InputError
from egressgate.ledger import plan_text
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.budget_steps import predict_approval
from egressgate.owner.client import Owner
from egressgate.owner.plan_file import read_plan_file, read_tensor_shapes
from egressgate.owner.policy import explain_site_plan, find_period_days, find_plan_start, get_budget
from egressgate.privacy.plan import DEFAULT_MAX_QUERY_COUNT, Plan, decode_plan
from egressgate.transport.site_config import read_time_seconds
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

app = create_app("Explain, compare, simulate and propose plans.")

OwnerConfigOption = Annotated[
    Path | None,
    typer.Option(
        "--config",
        envvar="EGRESSGATE_CONFIG",
        metavar="FILE",
        help="owner.toml, to use the site's budget and approved plan instead of epsilon 8 for a quarter.",
    ),
]


@app.command(
    "explain",
    epilog=format_example(
        "egressgate plan explain plan.toml --epsilon 4", "egressgate plan explain --config acme/owner.toml"
    ),
)
@expand_option_groups
def explain_plan(
    plan_file: Annotated[Path | None, typer.Argument(metavar="[PLAN]")] = None,
    config: OwnerConfigOption = None,
    *,
    budget_options: BudgetOptions,
    max_query_count: MaxQueryCountOption = DEFAULT_MAX_QUERY_COUNT,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Say which columns a plan reads, what it sends, how much noise it gets and what a year adds up to."""
    ledger, time_seconds = _fetch_ledger(config, timeout_seconds)
    plan = read_plan_file(plan_file, max_query_count) if plan_file else _get_approved_plan(ledger)
    time_seconds = find_plan_start(ledger, plan, time_seconds)
    if config and plan_file:
        ledger = predict_approval(ledger, Owner(config, timeout_seconds).archive, plan).new
    budget = budget_options.build_budget(get_budget(ledger, time_seconds))
    explanation = explain_site_plan(plan, budget, time_seconds, ledger)
    print_result(explanation, plan_text.format_explanation(explanation), is_json)


@app.command(
    "diff",
    epilog=format_example(
        "egressgate plan diff old.toml new.toml", "egressgate plan diff new.toml --config acme/owner.toml"
    ),
)
@expand_option_groups
def compare_plans(
    plan_files: Annotated[list[Path], typer.Argument(metavar="[OLD] NEW")],
    config: OwnerConfigOption = None,
    *,
    budget_options: BudgetOptions,
    max_query_count: MaxQueryCountOption = DEFAULT_MAX_QUERY_COUNT,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Say what changes between two plans. Without OLD, compare with the site's approved plan."""
    if len(plan_files) > 2:
        raise InputError(f"expected 1 or 2 plan files, not {len(plan_files)}")
    plans = [read_plan_file(plan_file, max_query_count) for plan_file in plan_files]
    ledger, time_seconds = _fetch_ledger(config, timeout_seconds)
    old_plan = plans[0] if len(plans) == 2 else _get_approved_plan(ledger)
    time_seconds = find_plan_start(ledger, plans[-1], time_seconds)
    budget = budget_options.build_budget(get_budget(ledger, time_seconds))
    period_days = find_period_days(budget, time_seconds, ledger)
    changes = plan_text.list_plan_changes(old_plan, plans[-1], budget, period_days)
    print_result({"changes": changes}, "\n".join(changes) or "The plans are the same.", is_json)


@app.command(
    "tensors", epilog=format_example("egressgate plan tensors adapter_model.safetensors >> plan.toml")
)
def print_tensors(
    model_file: Annotated[Path, typer.Argument(metavar="FILE", help="A safetensors file.")],
    is_json: JsonOption = False,
) -> None:
    """Print the names and shapes in a safetensors file as the `tensors` table of a plan's last query."""
    shapes = read_tensor_shapes(model_file)
    # JSON's strings and arrays of integers are TOML's too. A TOML writer would give each integer a line.
    lines = [f"{json.dumps(name, ensure_ascii=False)} = {list(shape)}" for name, shape in shapes.items()]
    print_result({"tensors": shapes}, "\n".join(["", "[query.tensors]", *lines]), is_json)


app.command("simulate", epilog=format_example("egressgate plan simulate plan.toml --sites 340 --units 1000"))(
    simulate_plan
)
app.command("propose", epilog=format_example("egressgate plan propose plan.toml --config operator.toml"))(
    publish_proposal
)


def _fetch_ledger(config: Path | None, timeout_seconds: float) -> tuple[SiteLedger, int]:
    """Return the present state and time of the site that `config` names. Without one, the state is empty."""
    if config is None:
        return SiteLedger(), int(read_time_seconds(None))
    policy = Owner(config, timeout_seconds).get_policy()
    return policy.ledger.advance_time(policy.time_seconds), policy.time_seconds


def _get_approved_plan(ledger: SiteLedger) -> Plan:
    if ledger.plan is None:
        raise InputError("name a plan file, or with --config a site that has an approved plan")
    return decode_plan(ledger.plan)
