"""The names of an import's file, which state whether it has the rows of a day or of a week."""

import posixpath
from collections.abc import Collection

from egressgate.errors import InputError
from egressgate.privacy.plan import Cadence, Query
from egressgate.releaser.sources.outcome_file import OutcomeFile

IMPORT_FILE_NAMES: dict[Cadence, str] = {"day": "import.parquet", "week": "import-week.parquet"}


def check_import_cadence(files: Collection[OutcomeFile], queries: Collection[Query]) -> None:
    """Raise InputError if one of `queries` would read an import of another cadence than its own."""
    for file in files:
        if (name := posixpath.basename(file.path)) in IMPORT_FILE_NAMES.values():
            for query in queries:
                if name != IMPORT_FILE_NAMES[query.cadence]:
                    raise InputError(
                        f"query {query.name!r} needs the rows of one {query.cadence}, but {file.path} is an "
                        f"import of another cadence; import them again with --cadence {query.cadence}"
                    )
