"""`egressgate outcomes`."""

import codecs
import re
import sys
from pathlib import Path
from typing import Annotated, Literal

import typer

from egressgate.cli.common import (
    JsonOption,
    create_app,
    escape_text,
    format_example,
    print_progress,
    print_result,
)
from egressgate.cli.window_option import parse_window
from egressgate.errors import InputError
from egressgate.node.core_dumps import disable_core_dumps
from egressgate.releaser.process import prepare_process

app = create_app("Prepare a day's outcome files for release.")


@app.command("seal", epilog=format_example("egressgate outcomes seal outcomes/2027-02-10"))
def seal_directory(
    directory: Annotated[str, typer.Argument(help="The day's directory, or its URL in an object store.")],
    list_path: Annotated[
        Path | None,
        typer.Option(
            "--files-from",
            metavar="FILE",
            help="Seal exactly the files in FILE: one path per line, relative to DIRECTORY. - is stdin.",
        ),
    ] = None,
    base_version: Annotated[
        int | None,
        typer.Option(
            metavar="N",
            min=0,
            help="The model version that the updates were computed on. Default: that in _SUCCESS.",
        ),
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """Complete a day: write the size and SHA-256 digest of each of its files to its _SUCCESS marker.

    Run it after the export has finished. Running it again is safe.
    """
    files = None if list_path is None else _read_file_list(list_path)
    prepare_process()
    from egressgate.releaser.sealing import seal_outcomes  # --help must not import pyarrow.

    report = seal_outcomes(directory, files, base_version=base_version)
    lines = [f"Sealed {report.directory}. Files: {report.file_count:,}. Bytes: {report.size_bytes:,}."]
    lines += [f"Excluded: {path}" for path in report.excluded_files]
    print_result(report, "\n".join(map(escape_text, lines)), is_json)
    for warning in report.warnings:
        print_progress(f"WARNING: {escape_text(warning)}")


@app.command(
    "import",
    epilog=format_example(
        "egressgate outcomes import --delta lake/tasks --window 2027-02-10 --window-column day "
        "--output outcomes"
    ),
)
def import_day(
    window: Annotated[str, typer.Option(metavar="YYYY-MM-DD", help="The day to import, in UTC.")],
    window_column: Annotated[
        str, typer.Option(metavar="NAME", help="The column with each row's date, timestamp or ISO 8601 text.")
    ],
    output: Annotated[
        str,
        typer.Option(metavar="DIRECTORY", help="The directory of all days, or its URL in an object store."),
    ],
    delta_uri: Annotated[
        str | None, typer.Option("--delta", metavar="URI", help="The path or URL of a Delta Lake table.")
    ] = None,
    iceberg_table: Annotated[
        str | None,
        typer.Option(
            "--iceberg", metavar="TABLE", help="An Iceberg table: NAMESPACE.NAME, or its metadata file."
        ),
    ] = None,
    catalog: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="The catalog of --iceberg. Default: pyiceberg's default."),
    ] = None,
    sql_uri: Annotated[
        str | None,
        typer.Option("--sql", metavar="URI", help="A PostgreSQL URI. PGPASSWORD and ~/.pgpass apply."),
    ] = None,
    table: Annotated[
        str | None, typer.Option(metavar="NAME", help="The table or view of --sql: NAME or SCHEMA.NAME.")
    ] = None,
    columns: Annotated[
        list[str] | None,
        typer.Option("--column", metavar="NAME", help="Copy this column; repeatable. Default: all."),
    ] = None,
    output_table: Annotated[
        str | None,
        typer.Option(
            metavar="NAME", help="The plan's table that the rows belong to. Default: the main table."
        ),
    ] = None,
    cadence: Annotated[
        Literal["day", "week"],
        typer.Option(help="That of the queries. With week, copy the rows of Monday to --window, a Sunday."),
    ] = "day",
    should_seal: Annotated[
        bool,
        typer.Option("--seal/--no-seal", help="With --no-seal, the day stays open for its other tables."),
    ] = True,
    base_version: Annotated[
        int | None,
        typer.Option(metavar="N", min=0, help="The model version that the updates were computed on."),
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """Copy one snapshot of a day from Delta Lake, Iceberg or PostgreSQL, and seal it.

    Running it again is safe: a sealed day is never changed.
    """
    window_date = parse_window(window)
    if [delta_uri, iceberg_table, sql_uri].count(None) != 2:
        raise InputError("pass exactly one of --delta, --iceberg and --sql")
    if (sql_uri is None) != (table is None):
        raise InputError("--sql and --table must be passed together")
    if catalog is not None and iceberg_table is None:
        raise InputError("--catalog needs --iceberg")
    if base_version is not None and not should_seal:
        raise InputError("--base-version conflicts with --no-seal; pass it to the command that seals the day")
    disable_core_dumps()
    from egressgate.releaser.importing import day_import, extras  # --help must not import pyarrow.

    if delta_uri is not None:
        source = extras.create_delta_source(delta_uri)
    elif iceberg_table is not None:
        source = extras.create_iceberg_source(iceberg_table, catalog)
    else:
        source = extras.create_postgresql_source(sql_uri or "", table or "")
    report = day_import.import_outcomes(
        source,
        window_date,
        window_column,
        output,
        columns=columns or (),
        table_name=output_table,
        base_version=base_version,
        should_seal=should_seal,
        cadence=cadence,
    )
    lines = [
        f"{'Already imported' if report.is_repeated else 'Imported'} {report.source} "
        f"at snapshot {report.snapshot}.",
        f"{'Sealed' if report.is_sealed else 'Not sealed:'} {report.directory}. "
        f"Rows: {report.row_count:,}. Bytes: {report.size_bytes:,}.",
    ]
    print_result(report, "\n".join(map(escape_text, lines)), is_json)
    for warning in report.warnings:
        print_progress(f"WARNING: {escape_text(warning)}")


def _read_file_list(path: Path) -> list[str]:
    try:
        data = sys.stdin.buffer.read() if path == Path("-") else path.read_bytes()
        is_utf16 = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))  # As after `>` in PowerShell.
        text = data.decode("utf-16" if is_utf16 else "utf-8-sig")
    except OSError as error:
        raise InputError(f"cannot read --files-from {path}: {error.strerror}") from None
    except UnicodeError:
        raise InputError(f"--files-from {path} is not UTF-8 text; save it as UTF-8") from None
    return [line for line in re.split(r"[\r\n\0]", text) if line.strip()]
