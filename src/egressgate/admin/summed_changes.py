"""What a change of plan means for the rows that a site's accumulator has already summed."""

from pathlib import Path

from egressgate.privacy.plan import Plan, decode_plan
from egressgate.provision.site import RELEASER_CONFIG_FILE_NAME
from egressgate.releaser.config import ReleaserConfig
from egressgate.transport.config import load_config


def describe_restarted_tables(
    owner_config_file: Path, encoded_plan: bytes | None, new_plan: Plan
) -> list[str]:
    """Return a notice for each summed table that gains a definition in `new_plan`."""

    def list_definitions(plan: Plan, table: str) -> set[str]:
        return {plan.definition_digests[query.name] for query in plan.queries if query.table == table}

    releaser_file = owner_config_file.with_name(RELEASER_CONFIG_FILE_NAME)
    if (
        encoded_plan is None
        or not releaser_file.with_name("accumulator").is_dir()
        or not releaser_file.exists()
    ):
        return []
    return [
        f"The summed table {table!r} gets new definitions, so the accumulator starts each open window again, "
        "and the trainers must repeat their rows. In a sealed day that is not released yet, the new "
        "definitions hold only noise, so release such days first."
        for table in load_config(releaser_file, ReleaserConfig).summed_tables or ()
        if (definitions := list_definitions(decode_plan(encoded_plan), table))
        and list_definitions(new_plan, table) - definitions
    ]
