"""The commands of `egressgate policy` that make the vendor delete payloads."""

import time
from typing import Annotated

import typer

from egressgate.admin.erasure import complete_erasure
from egressgate.admin.revocation import list_former_shards
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    TimeoutOption,
    create_app,
    format_example,
    print_result,
)
from egressgate.cli.policy_releases import FirstWindowOption, LastWindowOption, describe_withdrawal
from egressgate.cli.policy_text import EXAMPLE_CONFIG, confirm_change, describe_change
from egressgate.errors import InputError
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.commands import Erase
from egressgate.owner.client import Owner
from egressgate.owner.erasure import build_retention
from egressgate.owner.withdrawal import check_selection
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

app = create_app()

_YesOption = Annotated[bool, typer.Option("--yes", help="Confirm the deletion, which cannot be undone.")]


@app.command(
    "set-retention", epilog=format_example(f"egressgate policy set-retention --days 90 {EXAMPLE_CONFIG}")
)
def set_retention(
    config: ConfigOption,
    days: Annotated[int, typer.Option(metavar="N", help="Counted from each release's window.")],
    is_confirmed: _YesOption = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Make the vendor delete each payload once its window is more than N days old.

    No later merge uses such a release. The site keeps its own copy, and the entries and proofs stay.
    A shorter period applies to earlier releases too. A longer one applies only to windows after today.
    """
    build_retention(days)
    owner = Owner(config, timeout_seconds)
    sentences = [
        f"The vendor will delete each payload of {owner.config.site} once its window is more than {days:,} "
        "days old. That includes the windows up to today, unless they already have a shorter period.",
        "A release that no version has merged by then is never used, and its budget is not refunded.",
    ]
    confirm_change(owner, sentences, is_confirmed, "set this retention period")
    result, text = describe_change(owner, owner.set_retention(days), "The retention period")
    print_result(result | {"retention_days": days}, text, is_json)


@app.command(
    "erase",
    epilog=format_example(f"egressgate policy erase --from 2030-01-07 --to 2030-01-13 {EXAMPLE_CONFIG}"),
)
def erase_releases(
    config: ConfigOption,
    first_window: FirstWindowOption = None,
    last_window: LastWindowOption = None,
    is_all: Annotated[bool, typer.Option("--all", help="Every window up to today.")] = False,
    is_confirmed: _YesOption = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Withdraw releases, and make the vendor delete their payloads now.

    It succeeds once the model log holds the command and the shard has signed a statement of erasure, and
    exits with 75 until then. It reaches both through the auditor.toml beside --config.
    The gate tells former shards in the background. Versions that merged a release are not changed.
    """
    selection = Erase(
        first_window=first_window.date() if first_window else None,
        last_window=last_window.date() if last_window else None,
    )
    if is_all != (selection == Erase()):
        raise InputError("give either --all, or any of --from and --to")
    check_selection(selection)
    owner = Owner(config, timeout_seconds)
    windows = f"from {selection.first_window or 'the first'} to {selection.last_window or 'today'}"
    sentences = [
        f"The vendor will delete the payloads of {owner.config.site} for the windows {windows}.",
        "That cannot be undone, and refunds no budget.",
    ]
    confirm_change(owner, sentences, is_confirmed, "erase them")
    deadline = time.monotonic() + timeout_seconds
    acknowledgement, statement = complete_erasure(owner, config, selection, deadline)
    result, text = describe_withdrawal(owner, config, selection, acknowledgement, deadline)
    text += (
        "\nThe shard has signed that it removed their payloads. That does not cover the vendor's backups. "
        "`egressgate audit` shows the statement."
    )
    if former_shards := list_former_shards(verify_chain(acknowledgement.roster_notes)):
        text += (
            f"\nThe gate tells {', '.join(former_shards)}, which the site has left, in the background. "
            "Keep it running until `egressgate audit` shows that every shard has signed."
        )
    print_result(result | {"statement": statement, "former_shards": former_shards}, text, is_json)
