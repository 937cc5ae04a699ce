"""Tells a dry run why `releaser serve` would hold back a day that `release` accepts."""

import functools

from egressgate.errors import (
    InputError,
)
from egressgate.privacy.plan import decode_plan
from egressgate.releaser.config import ReleaserConfig
from egressgate.releaser.export_settings import refuse_exported_files
from egressgate.releaser.schema_checks import (
    check_table_schemas,
    check_vector_types,
)
from egressgate.releaser.sources.files import FileListing


def list_schedule_warnings(
    config: ReleaserConfig, files: FileListing, encoded_plan: bytes, due_plan: bytes
) -> list[str]:
    """Return each declaration that is missing, and that only the scheduler requires."""
    if (schedule := config.schedule) is None:
        return []
    options = config.get_read_options()
    plan, queries, warnings = decode_plan(encoded_plan), decode_plan(due_plan).queries, []
    queries = tuple(query for query in queries if not options.is_summed(query.table))
    checks = [
        functools.partial(refuse_exported_files, files, plan, queries, options, schedule),
        functools.partial(check_table_schemas, files, plan, queries, is_unattended=True),
    ]
    if schedule.ambiguous_rows != "skip":
        checks.append(functools.partial(check_vector_types, files, plan, queries))
    for check_declaration in checks:
        try:
            check_declaration()
        except InputError as error:
            warnings.append(f"`releaser serve` would hold this day back: {error}")
    return warnings
