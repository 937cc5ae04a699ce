"""The commands of `egressgate policy` that set the replay key."""

from pathlib import Path
from typing import Annotated

import typer

from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    TimeoutOption,
    create_app,
    format_example,
    print_result,
)
from egressgate.cli.policy_text import EXAMPLE_CONFIG, describe_change
from egressgate.owner import replay_key
from egressgate.owner.client import Owner
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

app = create_app()


@app.command(
    "enable-replay",
    epilog=format_example(f"egressgate policy enable-replay --key-file replay.key {EXAMPLE_CONFIG}"),
)
def enable_replay(
    config: ConfigOption,
    key_file: Annotated[Path, typer.Option(metavar="FILE", help="The replay key; created if it is absent.")],
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Make the gate record each later release's seed, encrypted to a key, for `audit replay`.

    The key and a release's record together reveal its exact totals, so protect the key like the outcomes.
    """
    owner = Owner(config, timeout_seconds)
    result, text = describe_change(owner, replay_key.enable_replay(owner, key_file), "The replay key")
    public_key = replay_key.format_public_key(replay_key.load_replay_key(key_file))
    text += (
        f"\nLater releases can be replayed with {key_file}. It can remove their noise, so keep it off the "
        "gate's machines, and never give it to the vendor."
    )
    print_result(result | {"public_key": public_key, "key_file": key_file}, text, is_json)


@app.command("disable-replay", epilog=format_example(f"egressgate policy disable-replay {EXAMPLE_CONFIG}"))
def disable_replay(
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Record no further seeds. Earlier releases can be replayed for as long as their key exists."""
    owner = Owner(config, timeout_seconds)
    result, text = describe_change(owner, replay_key.disable_replay(owner), "The removal of the replay key")
    print_result(result | {"public_key": None}, text, is_json)
