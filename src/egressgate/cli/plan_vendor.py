"""The vendor's subcommands of `egressgate plan`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.credential_checks import check_credentials_if_reachable
from egressgate.aggregator.fleet import check_log_formats, propose_plan
from egressgate.aggregator.session import Session, run_operation
from egressgate.cli.budget_options import (
    BudgetOptions,
    MaxQueryCountOption,
)
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    TimeoutOption,
    format_table,
    print_result,
)
from egressgate.cli.option_groups import expand_option_groups
from egressgate.errors import InputError
from egressgate.ledger.cadence import WEEK_DAY_COUNT, RunCounts, count_period_runs
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.plan_text import compute_budget_shares, list_plan_warnings
from egressgate.owner.plan_file import read_plan_file
from egressgate.owner.policy import find_period_days
from egressgate.owner.token_key import load_message_signer
from egressgate.privacy.plan import DEFAULT_MAX_QUERY_COUNT
from egressgate.transport.config import load_config
from egressgate.transport.site_config import read_time_seconds
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

if TYPE_CHECKING:
    from egressgate.aggregator.forecast import QueryForecast

DEFAULT_SITE_COUNT = 340
DEFAULT_UNIT_COUNT = 1000

PlanArgument = Annotated[Path, typer.Argument(metavar="PLAN")]


@expand_option_groups
def simulate_plan(
    plan_file: PlanArgument,
    site_count: Annotated[
        int | None, typer.Option("--sites", min=1, max=10**6, help=f"[default: {DEFAULT_SITE_COUNT}]")
    ] = None,
    unit_count: Annotated[
        int | None,
        typer.Option(
            "--units", min=1, max=2**31, help=f"In one release of a site. [default: {DEFAULT_UNIT_COUNT}]"
        ),
    ] = None,
    fleet_file: Annotated[
        Path | None,
        typer.Option("--fleet", metavar="FILE", help="TOML: [[group]] tables with sites, units and epsilon."),
    ] = None,
    runs_per_version: Annotated[
        int, typer.Option(min=1, max=10**9, help="The daily runs that one merge covers.")
    ] = 7,
    *,
    budget_options: BudgetOptions,
    max_query_count: MaxQueryCountOption = DEFAULT_MAX_QUERY_COUNT,
    is_json: JsonOption = False,
) -> None:
    """Predict each query's noise in one merged version. It reads no data and spends no budget."""
    from egressgate.aggregator.forecast import Fleet, SiteGroup, forecast_noise  # It needs NumPy.

    plan = read_plan_file(plan_file, max_query_count)
    budget = budget_options.build_budget()
    if fleet_file is None:
        sites, units = site_count or DEFAULT_SITE_COUNT, unit_count or DEFAULT_UNIT_COUNT
        fleet = Fleet(group=(SiteGroup(sites=sites, units=units, epsilon=float(budget.epsilon)),))
    elif (site_count, unit_count, budget_options.epsilon) == (None, None, None):
        fleet = load_config(fleet_file, Fleet)
    else:
        raise InputError("--fleet replaces --sites, --units and --epsilon")
    run_counts = count_period_runs(find_period_days(budget, read_time_seconds(None)), budget.runs_per_period)
    version_counts = RunCounts(
        min(runs_per_version, run_counts.daily),
        min(max(1, runs_per_version // WEEK_DAY_COUNT), run_counts.weekly),
    )
    forecasts = forecast_noise(plan, fleet.group, budget.delta, run_counts, version_counts)
    header = (
        "QUERY",
        "BUDGET",
        "SITES",
        "SIGMA OF A RELEASE",
        "SE OF THE TOTAL",
        "SE OF A UNIT'S MEAN",
        "NOISE / CLIP NORM",
        "IN A MERGE",
    )
    text = f"One version merges {version_counts.daily} of each site's {run_counts.daily} runs in a period"
    if any(query.cadence == "week" for query in plan.queries):
        text += f", and {version_counts.weekly} of its {run_counts.weekly} releases of a weekly query"
    text += ".\n\n"
    shares, warnings = compute_budget_shares(plan), list_plan_warnings(plan)
    text += format_table(
        header, [(item.name, f"{shares[item.name]:.1%}", *_format_forecast(item)) for item in forecasts]
    )
    result = {
        "runs_per_period": run_counts.daily,
        "runs_per_version": version_counts.daily,
        "weekly_runs_per_period": run_counts.weekly,
        "weekly_runs_per_version": version_counts.weekly,
        "queries": forecasts,
        "budget_shares": shares,
        "warnings": warnings,
    }
    print_result(result, "\n\nWarning: ".join([text, *warnings]), is_json)


def _format_forecast(item: "QueryForecast") -> tuple[object, ...]:
    if item.site_count == 0:
        return 0, None, None, None, None, None
    sigmas = " to ".join(dict.fromkeys(f"{sigma:.4g}" for sigma in (item.lowest_sigma, item.highest_sigma)))
    errors = (f"{item.total_standard_error:.4g}", f"{item.mean_standard_error:.4g}")
    step_noise = None if item.step_noise is None else f"{item.step_noise:.3%}"
    return item.site_count, sigmas, *errors, f"{item.relative_noise:.3%}", step_noise


def publish_proposal(
    plan_file: PlanArgument,
    config: ConfigOption,
    sites: Annotated[
        list[str] | None,
        typer.Option("--site", metavar="SITE", help="Offer it only to this site. Repeatable."),
    ] = None,
    max_query_count: MaxQueryCountOption = DEFAULT_MAX_QUERY_COUNT,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Sign a plan with the vendor's key and offer it to every site, whose owner may then approve it.

    With --site, every other site keeps its proposal. Without it, the plan replaces all earlier proposals.
    """
    sites = sorted(set(sites)) if sites else None
    plan = read_plan_file(plan_file, max_query_count)
    operator = load_config(config, OperatorConfig)
    key, time_seconds = (
        load_message_signer(operator.vendor_key_file),
        int(read_time_seconds(operator.clock_file)),
    )
    key_files = (each.key_file for each in operator.former_vendor_keys or ())
    former_keys = list(map(load_message_signer, filter(Path.exists, key_files)))

    async def check_and_propose(session: Session) -> tuple[str, list[str]]:
        await check_credentials_if_reachable(operator, session)
        warnings = await check_log_formats(session, plan, convert_to_date(time_seconds), sites)
        proposal = await propose_plan(
            session, operator.shards, plan, key, time_seconds, former_keys, sites=sites
        )
        return proposal.plan_sha256, warnings

    plan_sha256, warnings = run_operation(config, check_and_propose, timeout_seconds)
    shards = [shard.shard for shard in operator.shards]
    scope = f"to {', '.join(sites)}" if sites else f"on {', '.join(shards)}"
    text = f"Plan {plan_sha256} is proposed {scope}, and waits for each site's owner."
    result = {"plan_sha256": plan_sha256, "shards": shards, "sites": sites, "warnings": warnings}
    print_result(result, "\nWarning: ".join([text, *warnings]), is_json)
