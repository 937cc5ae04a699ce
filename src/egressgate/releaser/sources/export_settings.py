"""The settings that `releaser serve` requires before it reads the files of another exporter."""

import posixpath
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

from egressgate.errors import InputError
from egressgate.privacy.plan import Query
from egressgate.releaser.config import ScheduleConfig
from egressgate.releaser.options import ReadOptions
from egressgate.releaser.parts.part_format import is_writer_part
from egressgate.releaser.sources.imported_files import IMPORT_FILE_NAMES
from egressgate.releaser.sources.outcome_file import OutcomeFile


def refuse_exported_files(
    files: Sequence[OutcomeFile], queries: Iterable[Query], options: ReadOptions, schedule: ScheduleConfig
) -> None:
    """Raise InputError if a setting is absent, and `queries` read more than a writer's parts and one import.

    No check of rows can tell a faulty export from real outcomes, so only the site can rule it out.
    """
    if not (remedies := list(_list_missing_settings(options, schedule))):
        return
    tables = {query.table for query in queries}
    files = [file for file in files if file.table in tables and not is_writer_part(file.path)]
    file_counts = Counter(file.table for file in files)
    for file in files:
        if posixpath.basename(file.path) not in IMPORT_FILE_NAMES.values() or file_counts[file.table] > 1:
            raise InputError(
                " ".join([f"{file.path}: releaser.toml lacks settings for an export.", *remedies])
            )


def _list_missing_settings(options: ReadOptions, schedule: ScheduleConfig) -> Iterator[str]:
    if options.row_id_column is None and schedule.equal_rows is None:
        yield (
            "An exporter that ran twice would double the totals: set row_id_column, or set equal_rows in "
            '[schedule] to "never" if no two outcomes are equal in every column, or to "count" if they can '
            "be and no export is ever repeated."
        )
    if options.unit_type == "string" and options.unit_pattern is None and options.unit_register is None:
        yield (
            'A unit with two spellings would get two clip norms: set unit_type to "integer" or "uuid", or '
            "set unit_pattern or unit_register."
        )
    if schedule.ambiguous_rows is None:
        yield (
            'A faulty export would be sent as noise: set ambiguous_rows in [schedule] to "never" if the '
            'exporter validates each cell, or to "skip" if a real outcome can have an unreadable one.'
        )
