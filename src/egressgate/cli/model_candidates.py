"""The subcommands of `egressgate model` that roll out a candidate and decide it. They import NumPy on use."""

from typing import Annotated

import typer

from egressgate.aggregator.session import run_operation
from egressgate.cli.common import ConfigOption, JsonOption, OptionalTimeoutOption, TimeoutOption, print_result
from egressgate.cli.progress import display_progress
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

CandidateArgument = Annotated[int, typer.Argument(metavar="VERSION", help="The candidate's number.")]


def roll_out_version(
    version: CandidateArgument,
    config: ConfigOption,
    sites: Annotated[
        list[str] | None,
        typer.Option("--site", metavar="SITE", help="Repeatable. Without it, the rollout ends."),
    ] = None,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Make a candidate the default of exactly these sites. It replaces the earlier list."""
    from egressgate.aggregator.candidates import roll_out_candidate

    names = run_operation(
        config, lambda session: roll_out_candidate(session, version, sites or ()), timeout_seconds
    )
    print_result({"version": version, "sites": names}, describe_rollout(version, names), is_json)


def promote_version(
    version: CandidateArgument,
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Make a candidate every site's default."""
    from egressgate.aggregator.candidates import promote_candidate

    summary = run_operation(config, lambda session: promote_candidate(session, version), timeout_seconds)
    print_result(summary, f"Version {version} ({summary.label}) is promoted.", is_json)


@display_progress()
def reject_version(
    version: CandidateArgument,
    config: ConfigOption,
    timeout_seconds: OptionalTimeoutOption = None,
    is_json: JsonOption = False,
) -> None:
    """End a candidate's rollout, and add a revert to its parent. Its releases are not used again."""
    from egressgate.aggregator.candidates import reject_candidate

    result = run_operation(config, lambda session: reject_candidate(session, version), timeout_seconds)
    text = f"Version {version} is rejected. Version {result.version} ({result.label}) has the model of "
    print_result(result, f"{text}version {result.parent_version}.", is_json)


def describe_rollout(version: int, sites: list[str]) -> str:
    return f"Version {version} is a candidate, and the default of {', '.join(sites) or 'no site'}."
