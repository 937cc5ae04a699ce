"""The `egressgate` command: dispatch, and the mapping from exceptions to exit codes."""

import errno
import gc
import io
import os
import signal
import sys
import threading
import traceback
from collections.abc import Sequence
from typing import Annotated

import typer

from egressgate import __version__
from egressgate.cli.common import (
    SIGNAL_EXIT_CODE_BASE,
    create_app,
    discard_output,
    escape_text,
    format_example,
    output_state,
    print_json,
    print_progress,
    print_text,
)
from egressgate.errors import EgressGateError, InputError, UnavailableError, VerificationError
from egressgate.node.imports import import_frozen_module
from egressgate.transport.redaction import redact_credentials

INTERNAL_ERROR_EXIT_CODE = 70  # EX_SOFTWARE. Python's default, 1, would read as a failed verification.

# Each name is a module of this package that defines `app`. Only the invoked one is imported.
COMMAND_SUMMARIES = {
    "demo": "Run the whole system locally on a synthetic task.",
    "cluster": "Start, inspect and stop a local cluster.",
    "outcomes": "Prepare a day's outcome files for release.",
    "release": "Clip outcome files and release them through the gate.",
    "budget": "Show the privacy budget that is spent and left.",
    "audit": "Verify what left the site, when, and which models used it.",
    "verify": "Verify an evidence bundle offline.",
    "policy": "Show and change a site's budget, plan and pause state.",
    "plan": "Explain, compare, simulate and propose plans.",
    "model": "Merge, inspect, verify and pull model versions.",
    "stats": "Export the statistics that a model version merged.",
    "fleet": "Show the vendor which sites have delivered.",
    "site": "Set up, check and close a customer's site.",
    "vendor": "Set up the vendor's services and enrol sites.",
    "node": "Check a node before a reboot, back it up, or move it.",
    "gate": "Run or recover a site's gate.",
    "roster": "Rotate keys, replace a replica and change witnesses.",
    "releaser": "Release each completed day on a schedule.",
    "accumulator": "Clip and sum trainers' rows as they arrive.",
    "witness": "Run a witness.",
    "aggregator": "Run a replica of an aggregator shard or the model log.",
}

_SIGNAL_MESSAGE_TIMEOUT_SECONDS = 2.0


def run_cli() -> None:
    _configure_standard_streams()
    exit_code = run_command(sys.argv[1:])
    if exit_code:  # Every line is flushed, so only a failed or interrupted write is still buffered.
        discard_output(sys.stdout)
    gc.freeze()  # The interpreter would otherwise scan every object again on exit.
    sys.exit(exit_code)


def _configure_standard_streams() -> None:
    # A file or socket would otherwise get a closed descriptor from 0 to 2, and libuv aborts on closing one.
    for name in ("stdin", "stdout", "stderr"):
        if getattr(sys, name) is None:
            setattr(sys, name, os.fdopen(os.open(os.devnull, os.O_RDWR), "r+", errors="backslashreplace"))
    if isinstance(sys.stdout, io.TextIOWrapper):
        if isinstance(sys.stdout.buffer, io.FileIO):  # PYTHONUNBUFFERED drops the rest of a short write.
            sys.stdout = io.TextIOWrapper(
                os.fdopen(sys.stdout.fileno(), "wb", closefd=False), sys.stdout.encoding, line_buffering=True
            )
        sys.stdout.reconfigure(errors="backslashreplace")


def run_command(arguments: Sequence[str]) -> int:
    """Run one command line and return its exit code."""
    output_state.has_json_result = output_state.has_stdout_error = False
    exit_code = _run_and_report_errors(arguments)
    return exit_code or (UnavailableError.exit_code if output_state.has_stdout_error else 0)


def _run_and_report_errors(arguments: Sequence[str]) -> int:
    try:
        return _report_signal(arguments, _dispatch_command(arguments))
    except SystemExit as cause:
        if isinstance(cause.__context__, BrokenPipeError):  # Typer exits with 1 if it cannot write the help.
            return UnavailableError.exit_code
        return _report_signal(arguments, int(cause.code or 0))
    except KeyboardInterrupt:  # Typer handles it only after the command's module is imported.
        return _report_signal(arguments, SIGNAL_EXIT_CODE_BASE + signal.SIGINT)
    except Exception as cause:
        if (error := _convert_error(cause)) is None:
            print_progress(redact_credentials(traceback.format_exc()))
            _print_error(arguments, "internal", f"internal error: {type(cause).__name__}")
            return INTERNAL_ERROR_EXIT_CODE
    _print_error(
        arguments, error.code, str(error), error.check if isinstance(error, VerificationError) else None
    )
    return error.exit_code


def _convert_error(cause: BaseException) -> EgressGateError | None:
    """Return the error to report for `cause`, or None if it is an internal error."""
    match cause:
        case typer.TyperException():
            return InputError(f"{cause.format_message()} (--help shows the usage)")
        case EgressGateError():
            return cause
        # Before Python 3.13, `Path.resolve` raises RuntimeError for a symbolic link loop.
        case OSError() | RuntimeError(__context__=OSError(errno=errno.ELOOP)):
            return InputError(str(cause))
        case ExceptionGroup():  # From a task group.
            errors = list(filter(None, map(_convert_error, cause.exceptions)))
            if len(errors) == len(cause.exceptions):
                return min(errors, key=lambda error: error.exit_code)  # A failed verification comes first.
    return None


def _dispatch_command(arguments: Sequence[str]) -> int:
    if arguments and (name := arguments[0]) in COMMAND_SUMMARIES:
        app = import_frozen_module(f"egressgate.cli.{name}").app
        exit_code = app(arguments[1:], f"egressgate {name}", standalone_mode=False)
    else:
        exit_code = _build_root_app()(arguments or ["--help"], "egressgate", standalone_mode=False)
    return exit_code or 0


def _build_root_app() -> typer.Typer:
    """Return a group that can print the help and reject unknown names, without importing any command."""
    app = create_app()

    @app.callback(epilog=format_example("egressgate demo"))
    def parse_root_options(
        _is_version: Annotated[
            bool,
            typer.Option(
                "--version", is_eager=True, callback=_print_version, help="Print the version and exit."
            ),
        ] = False,
    ) -> None:
        """A replicated egress gate that budgets, noises, logs and proves every release of private data."""

    for name, summary in COMMAND_SUMMARIES.items():
        app.command(name, short_help=summary)(_reject_separator)
    return app


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print_text(f"egressgate {__version__}")
        raise typer.Exit


def _reject_separator() -> None:
    raise InputError("the command name must be the first argument")


def _report_signal(arguments: Sequence[str], exit_code: int) -> int:
    if (signal_number := exit_code - SIGNAL_EXIT_CODE_BASE) > 0:
        # The message blocks if stderr is a full pipe. A further signal leaves the timer running.
        (timer := threading.Timer(_SIGNAL_MESSAGE_TIMEOUT_SECONDS, os._exit, [exit_code])).start()
        _print_error(arguments, "interrupted", f"interrupted by signal {signal_number}")
        timer.cancel()
    return exit_code


def _print_error(arguments: Sequence[str], code: str, message: str, check: str | None = None) -> None:
    message = redact_credentials(message)
    print_progress(f"error: {escape_text(message)}")
    if "--json" in arguments and not output_state.has_json_result:
        # Undecodable bytes in an argument become lone surrogates, which JSON cannot hold.
        message = message.encode(errors="backslashreplace").decode()
        print_json({"ok": False, "error": {"code": code, "message": message, "check": check}})
