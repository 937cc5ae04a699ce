"""What a change of plan means for the rows that a site's accumulator has already summed."""

from pathlib import Path

from egressgate.privacy.plan import Cadence, Plan, decode_plan
from egressgate.provision.site import RELEASER_CONFIG_FILE_NAME
from egressgate.releaser.config import ReleaserConfig
from egressgate.transport.config import load_config


def describe_restarted_tables(
    owner_config_file: Path, encoded_plan: bytes | None, new_plan: Plan
) -> list[str]:
    """Return a notice for each summed table that gains a definition or changes its cadence in `new_plan`."""

    releaser_file = owner_config_file.with_name(RELEASER_CONFIG_FILE_NAME)
    if (
        encoded_plan is None
        or not releaser_file.with_name("accumulator").is_dir()
        or not releaser_file.exists()
    ):
        return []
    notices = []
    for table in load_config(releaser_file, ReleaserConfig).summed_tables or ():
        cadences, new_cadences = (
            _list_cadences(plan, table) for plan in (decode_plan(encoded_plan), new_plan)
        )
        new_definitions = {digest for digest, _ in new_cadences}
        if cadences and new_definitions - {digest for digest, _ in cadences}:
            notices.append(
                f"The summed table {table!r} gets new definitions, so the accumulator starts each open "
                "window again, and the trainers must repeat their rows. In a sealed day that is not released "
                "yet, the new definitions hold only noise, so release such days first."
            )
        elif cadences and new_cadences - cadences:
            notices.append(
                f"Queries of the summed table {table!r} change between daily and weekly. Rows stay in the "
                "directory of their day, so the trainers must repeat those of any day that is not released "
                "yet. Release such days first."
            )
    return notices


def _list_cadences(plan: Plan, table: str) -> set[tuple[str, Cadence]]:
    """Return the definition digest and the cadence of each query of `table`."""
    queries = [query for query in plan.queries if query.table == table]
    return {(plan.definition_digests[query.name], query.cadence) for query in queries}
