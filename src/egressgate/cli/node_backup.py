"""`egressgate node backup` and `node verify-backup`."""

import signal
import sys
from pathlib import Path
from typing import Annotated

import typer

from egressgate.admin.backup import verifier, writer
from egressgate.admin.backup.summary import BackupSummary
from egressgate.cli.common import (
    SIGNAL_EXIT_CODE_BASE,
    ConfigOption,
    JsonOption,
    check_timeout,
    print_result,
)
from egressgate.errors import UnavailableError, VerificationError
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS


def write_backup(
    config: ConfigOption,
    output: Annotated[Path, typer.Option(metavar="FILE", help="The tar archive to create or replace.")],
    timeout_seconds: Annotated[
        float,
        typer.Option(
            "--timeout", metavar="S", callback=check_timeout, help="Wait S seconds for the node to catch up."
        ),
    ] = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Write a running or stopped node's data, without its keys, to a tar archive.

    If the node may lack data, it writes FILE.incomplete, leaves FILE unchanged, and exits with 75.
    """
    for signal_number in (signal.SIGTERM, signal.SIGHUP):  # The exception deletes the temporary file.
        if signal.getsignal(signal_number) == signal.SIG_DFL:
            signal.signal(signal_number, lambda number, _frame: sys.exit(SIGNAL_EXIT_CODE_BASE + number))
    summary = writer.write_backup(config, output, timeout_seconds)
    print_result(summary, f"Wrote {summary.file}.\n{_describe_backup(summary)}", is_json)
    if not summary.ok:
        raise UnavailableError(
            f"the backup is incomplete, so {output} was not written: {'; '.join(summary.problems)}. "
            "Repeat it once the node has caught up, or back up another replica"
        )


def verify_backup(
    file: Annotated[Path, typer.Argument(metavar="FILE")],
    config: Annotated[
        Path | None,
        typer.Option(envvar="EGRESSGATE_CONFIG", metavar="FILE", help="Require a backup of this node."),
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """Check every byte of a backup, replay its log, and show what it holds.

    Exits with 1 if it is damaged, incomplete or, with --config, another node's.
    """
    summary = verifier.verify_backup(file, config)
    verdict = "intact and complete" if summary.ok else "incomplete"
    print_result(summary, f"{file} is {verdict}.\n{_describe_backup(summary)}", is_json)
    if not summary.ok:
        raise VerificationError("backup-incomplete", "; ".join(summary.problems))


def _describe_backup(summary: BackupSummary) -> str:
    rows = {
        "Node": f"{summary.node} ({summary.role})",
        "Time": f"{summary.time:%Y-%m-%d %H:%M:%S} UTC",
        "Logs": f"{len(summary.log_sizes):,}",
    }
    if summary.role != "witness":
        rows["Entries"] = f"{sum(summary.log_sizes.values()):,}"
        rows["Payload files"] = f"{summary.payload_file_count:,}"
    if summary.object_file_count:
        rows["Object store"] = (
            f"must supply {summary.object_file_count:,} more payload files; back it up separately"
        )
    rows["Size"] = f"{summary.size_bytes:,} bytes"
    lines = [f"{label:<15}{value}" for label, value in rows.items()]
    return "\n".join(lines + [f"warning: {warning}" for warning in summary.warnings])
