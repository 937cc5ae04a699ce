"""The commands of `egressgate policy` that pause, resume and withdraw releases."""

import datetime
import time
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from egressgate.admin.withdrawal import audit_withdrawal, complete_withdrawal
from egressgate.api.log import Acknowledgement
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    TimeoutOption,
    create_app,
    format_example,
    print_progress,
    print_result,
    print_text,
)
from egressgate.cli.policy_text import (
    EXAMPLE_CONFIG,
    describe_change,
    format_effect,
    format_stop_reply,
    print_change,
)
from egressgate.errors import InputError
from egressgate.ledger.commands import Erase, Withdraw
from egressgate.owner.client import Owner
from egressgate.owner.withdrawal import limit_selection
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

app = create_app()

_DATE_FORMATS = ["%Y-%m-%d"]
FirstWindowOption = Annotated[
    datetime.datetime | None, typer.Option("--from", formats=_DATE_FORMATS, help="The first window.")
]
LastWindowOption = Annotated[
    datetime.datetime | None,
    typer.Option(
        "--to", formats=_DATE_FORMATS, help="The last window: today (UTC), which is the default, or earlier."
    ),
]


@app.command("pause", epilog=format_example(f"egressgate policy pause {EXAMPLE_CONFIG}"))
def pause_releases(
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Refuse new releases at once, and list the committed ones that will still leave.

    The stop needs only the owner's certificate and a majority of the site's replicas.
    The gate logs it when the witnesses answer, and a pause with the owner's signature follows.
    """
    owner = Owner(config, timeout_seconds).share_timeout()
    # The stop is printed at once: the signature and the witnesses may take long, or fail.
    print_stop = print_progress if is_json else print_text
    pause = owner.pause_releases(lambda stop: print_stop(format_stop_reply(stop)))
    if pause.acknowledgement is not None:
        result, text = describe_change(owner, pause.acknowledgement, "The pause")
    else:
        result = {"site": owner.config.site, "index": None, "is_deferred": False, "proof": None}
        action = "The gate finishes that by itself." if pause.is_signed else "Run this command again later."
        if pause.has_stop_entry and not pause.is_signed:
            action = "Nothing more is needed, because the gate logs the stop by itself."
        text = f"The signed pause is not witnessed yet: {pause.delay_reason}. {action}"
    result |= {"is_signed": pause.is_signed, "delay_reason": pause.delay_reason}
    result |= msgspec.structs.asdict(pause.stop)
    print_result(result, text, is_json)


@app.command("resume", epilog=format_example(f"egressgate policy resume {EXAMPLE_CONFIG}"))
def resume_releases(
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """End a pause or a stop. It needs the owner's signature and the witnesses."""
    owner = Owner(config, timeout_seconds)
    print_change(owner, owner.resume_releases(), "The end of the pause", is_json)


@app.command(
    "withdraw", epilog=format_example(f"egressgate policy withdraw --from 2030-01-07 {EXAMPLE_CONFIG}")
)
def withdraw_releases(
    config: ConfigOption,
    first_window: FirstWindowOption = None,
    last_window: LastWindowOption = None,
    queries: Annotated[list[str] | None, typer.Option("--query", metavar="NAME")] = None,
    is_all: Annotated[bool, typer.Option("--all", help="Every window and query.")] = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Exclude logged releases from every model version that has not merged them yet.

    Matching windows up to today (UTC) that are not logged yet are refused from now on.
    It succeeds once the shard and the model log hold the command, and exits with 75 until then.
    It reaches the model log through the auditor.toml beside --config.
    It cannot be undone, and refunds no budget. `egressgate audit` shows the proof of each exclusion.
    """
    selection = Withdraw(
        first_window=first_window.date() if first_window else None,
        last_window=last_window.date() if last_window else None,
        queries=tuple(queries or ()),
    )
    if is_all != (selection == Withdraw()):
        raise InputError("give either --all, or any of --from, --to and --query")
    owner, deadline = Owner(config, timeout_seconds), time.monotonic() + timeout_seconds
    acknowledgement = complete_withdrawal(owner, config, selection, deadline)
    print_result(*describe_withdrawal(owner, config, selection, acknowledgement, deadline), is_json)


def describe_withdrawal(
    owner: Owner, config: Path, selection: Withdraw, acknowledgement: Acknowledgement, deadline: float
) -> tuple[dict[str, object], str]:
    """Audit what the acknowledged command matched, and return the JSON result and the text."""
    subject = "The erasure" if isinstance(selection, Erase) else "The withdrawal"
    selection = limit_selection(selection, acknowledgement)
    effect = audit_withdrawal(config, selection, acknowledgement, deadline - time.monotonic())
    result, text = describe_change(owner, acknowledgement, subject)
    result |= {"first_window": selection.first_window, "last_window": selection.last_window}
    text += f"\n{format_effect(effect, selection.last_window)}"
    return result | msgspec.structs.asdict(effect), text
