"""`egressgate outcomes`."""

import codecs
import re
import sys
from pathlib import Path
from typing import Annotated

import typer

from egressgate.cli.common import (
    JsonOption,
    create_app,
    escape_text,
    format_example,
    print_progress,
    print_result,
)
from egressgate.errors import InputError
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
