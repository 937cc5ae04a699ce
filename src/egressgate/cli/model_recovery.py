"""`egressgate model recover`, and the step that gives an upgraded model log its mirror."""

from pathlib import Path

from egressgate.aggregator.session import run_operation
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    TimeoutOption,
    print_progress,
    print_result,
)
from egressgate.errors import EgressGateError
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS


def recover_model(
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Bring back a model log that halted because most of its replicas lost data.

    The log is refilled from its mirror on a shard. A healthy log is left unchanged, except that one from
    version 0.1.0 gets its mirror.
    """
    from egressgate.admin.model_mirror import recover_model_log
    from egressgate.aggregator.inspection import list_versions

    result = recover_model_log(config, timeout_seconds)
    text = (
        f"{result.refilled_count} entries were copied back from the mirror. "
        f"The model log is complete, with {result.version_count} versions."
    )
    versions = run_operation(config, list_versions, timeout_seconds)
    if versions and versions[-1].state != "stable":
        print_progress(
            f"warning: version {len(versions)} is a candidate. A restore ends its rollout and can lose its "
            "decision, so repeat `model rollout`, `model promote` or `model reject`"
        )
    print_result(result, text, is_json)


def migrate_model_log(config_file: Path, timeout_seconds: float) -> None:
    """Run after a new version is logged, which a failure here does not undo."""
    from egressgate.admin.model_mirror import add_missing_mirror

    try:
        if (mirror := add_missing_mirror(config_file, timeout_seconds)) is not None:
            print_progress(f"The model log is now mirrored on {mirror.shard}.")
    except (EgressGateError, OSError) as error:
        print_progress(f"warning: the model log has no mirror yet; run `egressgate model recover`: {error}")
