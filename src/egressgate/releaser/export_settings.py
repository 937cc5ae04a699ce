"""The declarations that `releaser serve` requires before it reads a day.

No check of rows can tell a faulty export from real outcomes, so only its producer or site can rule it out.
"""

import posixpath
from collections import Counter
from collections.abc import Collection, Sequence

from egressgate.errors import InputError
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser.config import ScheduleConfig
from egressgate.releaser.options import ReadOptions
from egressgate.releaser.parts.part_format import is_writer_part
from egressgate.releaser.schema_checks import has_summable_types, is_checked_part
from egressgate.releaser.sources.imported_files import IMPORT_FILE_NAMES
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.stores.concurrency import map_requests

_EQUAL_ROWS_REMEDY = (
    "An exporter that ran twice would double the totals: set row_id_column, or set equal_rows in "
    '[schedule] to "never" if no two outcomes are equal in every column, or to "count" if they can '
    "be and no export is ever repeated."
)
_UNIT_REMEDY = (
    'A unit with two spellings would get two clip norms: set unit_type to "integer" or "uuid", or '
    "set unit_pattern or unit_register."
)
_AMBIGUOUS_ROWS_REMEDY = (
    'A faulty export would be sent as noise: set ambiguous_rows in [schedule] to "never" if the '
    'exporter validates each cell, or to "skip" if a real outcome can have an unreadable one.'
)
_UNREAD_TABLE_REMEDY = (
    "If its name is misspelled, rename that directory in _tables/, remove _SUCCESS, and seal the day again. "
    'Otherwise set ambiguous_rows in [schedule] to "skip", which sends the day without that table.'
)


def refuse_exported_files(
    files: Sequence[OutcomeFile],
    plan: Plan,
    queries: Collection[Query],
    options: ReadOptions,
    schedule: ScheduleConfig,
) -> None:
    """Raise InputError if a setting is absent that one of `files` needs. `queries` are the due ones."""
    has_unit_form = options.unit_type != "string" or (options.unit_pattern, options.unit_register) != (
        None,
        None,
    )
    is_declared_by_remedy = {
        _EQUAL_ROWS_REMEDY: options.row_id_column is not None or schedule.equal_rows is not None,
        _UNIT_REMEDY: has_unit_form,
        _AMBIGUOUS_ROWS_REMEDY: schedule.ambiguous_rows is not None,
    }
    missing_remedies = [remedy for remedy, is_declared in is_declared_by_remedy.items() if not is_declared]
    files = [file for file in files if not options.is_summed(file.table)]  # None of their rows is read.
    file_counts, plan_tables = Counter(file.table for file in files), {query.table for query in plan.queries}

    def find_error(file: OutcomeFile) -> str | None:
        table_queries = [query for query in queries if query.table == file.table]
        remedies = [remedy for remedy in missing_remedies if remedy == _AMBIGUOUS_ROWS_REMEDY]
        if not table_queries:
            subject = "a table that no query reads"
            remedies = [_UNREAD_TABLE_REMEDY] if remedies else []
            is_exempt = file.table in plan_tables
        elif is_writer_part(file.path):  # The writer gives each unit one spelling.
            subject = "a part that OutcomeWriter did not write with both `name` and the approved `plan`"
            remedies = [remedy for remedy in missing_remedies if remedy != _UNIT_REMEDY]
            is_exempt = not remedies or is_checked_part(file, plan, table_queries)
        elif posixpath.basename(file.path) in IMPORT_FILE_NAMES.values() and file_counts[file.table] == 1:
            subject = "an import in which a summed column has text or lists of any length"
            is_exempt = not remedies or has_summable_types(file, table_queries)
        else:
            subject, remedies, is_exempt = "an export", missing_remedies, False
        if is_exempt or not remedies:
            return None
        return " ".join([f"{file.path}: releaser.toml lacks settings for {subject}.", *remedies])

    if missing_remedies:
        for error in filter(None, map_requests(find_error, files, all(file.is_local for file in files))):
            raise InputError(error)
