"""Options and output that all commands share.

Results go to stdout and everything else to stderr. All of it is plain text, with control characters escaped,
so that a name from a file or another party cannot drive the terminal.
"""

import json
import os
import re
import sys
import typing
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any, TextIO

import msgspec
import typer
from typer.core import TyperCommand

from egressgate.lineage.lazy_list import LazyList
from egressgate.transport.redaction import URL_PREFIX
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

MAX_TIMEOUT_SECONDS = 7 * 86_400
SIGNAL_EXIT_CODE_BASE = 128  # The signal's number is added, as in a shell. Typer does so for SIGINT.


def check_timeout(timeout_seconds: float) -> float:
    if not 0 < timeout_seconds <= MAX_TIMEOUT_SECONDS:
        raise typer.BadParameter(f"must be above 0 and at most {MAX_TIMEOUT_SECONDS} seconds")
    return timeout_seconds


def check_utf8(value: str | list[str] | None) -> str | list[str] | None:
    """Reject lone surrogates, which stand for undecodable bytes in an argument."""
    try:
        "".join(value or "").encode()
    except UnicodeEncodeError:
        raise typer.BadParameter("must be valid UTF-8") from None
    return value


ConfigOption = Annotated[
    Path, typer.Option("--config", envvar="EGRESSGATE_CONFIG", metavar="FILE", help="Configuration file.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON object on stdout.")]
TimeoutOption = Annotated[
    float,
    typer.Option("--timeout", metavar="S", callback=check_timeout, help="Exit with 75 after S seconds."),
]


def create_optional_timeout_option(request_timeout_seconds: float) -> Any:
    """Return a `--timeout` option that by default limits each request, and not the whole command."""
    return typer.Option(
        "--timeout",
        metavar="S",
        callback=lambda value: value if value is None else check_timeout(value),
        help=f"Exit with 75 after S seconds. By default each request gets {request_timeout_seconds:g} s.",
    )


# For commands that read a version's releases, whose duration grows with the fleet.
OptionalTimeoutOption = Annotated[float | None, create_optional_timeout_option(DEFAULT_TIMEOUT_SECONDS)]


@dataclass(slots=True)
class OutputState:
    """Lets `run_cli` print exactly one JSON object when a command fails after it printed its result."""

    has_json_result: bool = False
    has_stdout_error: bool = False


output_state = OutputState()


def _contains_path_type(annotation: object) -> bool:
    return annotation is Path or any(map(_contains_path_type, typing.get_args(annotation)))


class _Command(TyperCommand):
    def invoke(self, context: Any) -> Any:
        """A URL would become a local path with its credentials, so the message omits it."""
        annotations = typing.get_type_hints(self.callback)  # Typer's own types differ between its versions.
        for parameter in self.params:
            is_path = _contains_path_type(annotations.get(parameter.name or ""))
            value = context.params.get(parameter.name) if is_path else None
            paths = value if isinstance(value, list | tuple) else [value]
            if any(path is not None and URL_PREFIX.match(os.fspath(path)) for path in paths):
                raise typer.BadParameter("must be a local path, not a URL", context, parameter)
        return super().invoke(context)


class _App(typer.Typer):
    def command(self, name: str | None = None, **options: Any) -> Any:
        return super().command(name, cls=_Command, **options)


def create_app(summary: str | None = None) -> typer.Typer:
    """Return a command module's `app`. With `summary` it is a group; otherwise it has one command."""
    app = _App(
        help=summary,
        add_completion=False,
        rich_markup_mode=None,
        pretty_exceptions_enable=False,
        context_settings={"help_option_names": ["-h", "--help"]},
    )
    if summary is not None:
        app.callback()(lambda: None)  # Typer collapses a group of one command unless it has a callback.
    return app


def format_example(*commands: str) -> str:
    """Return a command's `epilog`. The leading \\b stops the help formatter from rewrapping it."""
    return "\b\nExample:\n" + "\n".join(f"  {command}" for command in commands)


def escape_text(text: str) -> str:
    """Return `text` as one line, with every unprintable character replaced by its Python escape."""
    if text.isprintable():
        return text
    return "".join(character if character.isprintable() else ascii(character)[1:-1] for character in text)


def format_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    """Return aligned columns. A cell that is None is shown as a dash."""
    cells = [header, *(["-" if cell is None else escape_text(str(cell)) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in cells)


def print_text(text: str) -> None:
    _print_line(escape_lines(text), sys.stdout)


def print_progress(text: str) -> None:
    _print_line(escape_lines(text), sys.stderr)


def discard_output(stream: TextIO) -> None:
    """Keep later writes, and the interpreter's last flush, from blocking or changing the exit code."""
    os.dup2(os.open(os.devnull, os.O_WRONLY), stream.fileno())


def _print_line(text: str, stream: TextIO, end: str = "\n") -> None:
    try:
        print(text, end=end, file=stream, flush=True)
    except OSError as error:
        discard_output(stream)
        if stream is sys.stdout:
            output_state.has_stdout_error = True
            print_progress(f"error: the command ran, but cannot write its result: {error.strerror}")


def print_json(result: object) -> None:
    """Print a struct, dataclass or dictionary as one line of ASCII JSON. Paths become strings."""
    lazy_lists: list[LazyList[object]] = []
    placeholder = os.urandom(16).hex()  # No text of a user equals it.

    def convert_value(value: object) -> str:
        if not isinstance(value, LazyList):
            return str(value)
        lazy_lists.append(value)
        return placeholder

    texts = _format_json(result, convert_value).split(f'"{placeholder}"')
    output_state.has_json_result = True  # No error object may follow a write that a signal interrupts.
    # `_format_json` may encode twice, and then lists some of them twice.
    for text, items in zip(texts, lazy_lists[len(lazy_lists) + 1 - len(texts) :], strict=False):
        for index, part in enumerate(items.iterate_parts()):
            _print_line((", " if index else f"{text}[") + _format_json(part, str)[1:-1], sys.stdout, end="")
        _print_line("]", sys.stdout, end="")
    _print_line(texts[-1], sys.stdout)


def _format_json(result: object, convert_value: Callable[[object], str]) -> str:
    try:
        encoded = msgspec.json.encode(result, enc_hook=convert_value)
    except UnicodeEncodeError:  # Undecodable bytes in a path become lone surrogates, which JSON cannot hold.
        text = json.dumps(msgspec.to_builtins(result, enc_hook=convert_value), ensure_ascii=False)
        encoded = msgspec.json.encode(json.loads(text.encode(errors="replace")))
    # msgspec has no ASCII mode, and would print a terminal's 8-bit control characters unescaped.
    text = msgspec.json.format(encoded, indent=0).decode()
    return re.sub("[^ -~]", lambda match: json.dumps(match[0])[1:-1], text)


def print_result(result: object, text: str, is_json: bool) -> None:
    """Print `result` as JSON if `is_json`, and `text` otherwise."""
    if is_json:
        print_json(result)
    else:
        print_text(text)


def escape_lines(text: str) -> str:
    return "\n".join(map(escape_text, text.split("\n")))
