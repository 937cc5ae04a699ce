"""The commands of `egressgate policy` that create or use the owner's key, and add nothing to the log."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from egressgate.admin.journal_gaps import acknowledge_gaps
from egressgate.admin.owner_audit import load_auditor_config
from egressgate.audit import AuditorConfig
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    TimeoutOption,
    create_app,
    format_example,
    print_progress,
    print_result,
)
from egressgate.cli.policy_text import EXAMPLE_CONFIG
from egressgate.ledger.commands import NO_EXPIRY, Command
from egressgate.ledger.period import convert_to_date
from egressgate.owner import signer
from egressgate.owner.config import OwnerConfig
from egressgate.owner.token_key import TokenConfig, link_token_key, load_message_signer
from egressgate.transport.config import load_config
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

app = create_app()


@app.command("create-key", epilog=format_example("egressgate policy create-key owner.key --name acme/owner"))
def create_key(
    key_file: Annotated[Path, typer.Argument(metavar="FILE")],
    name: Annotated[str, typer.Option(help="Shown as the signer in audits.")] = "owner",
    is_json: JsonOption = False,
) -> None:
    """Create an owner's key on an offline machine, and print its public half."""
    key = signer.create_key_file(key_file, name)
    print_result({"key": key}, key, is_json)


@app.command(
    "link-key",
    epilog=format_example(
        "egressgate policy link-key owner.pkcs11 --name acme/owner \\",
        "  --module /usr/lib/softhsm/libsofthsm2.so --token acme --label owner",
    ),
)
def link_key(
    key_file: Annotated[Path, typer.Argument(metavar="FILE.pkcs11")],
    module_file: Annotated[Path, typer.Option("--module", metavar="FILE", help="The PKCS#11 library.")],
    token_label: Annotated[str, typer.Option("--token", metavar="LABEL", help="The token's label.")],
    key_label: Annotated[str, typer.Option("--label", metavar="LABEL", help="The key pair's label.")],
    name: Annotated[str, typer.Option(help="Shown as the signer in audits.")] = "owner",
    pin_file: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Holds the PIN. Without it, commands ask on the terminal."),
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """Write a file that refers to an Ed25519 key in a PKCS#11 token, and print the key's public half."""
    token = TokenConfig(
        module_file=module_file, token_label=token_label, key_label=key_label, pin_file=pin_file
    )
    key = link_token_key(key_file, name, token)
    print_result({"key": key}, key, is_json)


@app.command(
    "acknowledge-gap",
    epilog=format_example(
        f"egressgate policy acknowledge-gap --reason 'new disk in gate-1' {EXAMPLE_CONFIG}"
    ),
)
def acknowledge_journal_gaps(
    config: ConfigOption,
    reason: Annotated[str, typer.Option(metavar="TEXT", help="The cause, which every later report shows.")],
    auditor_file: Annotated[
        Path | None,
        typer.Option("--auditor", metavar="FILE", help="By default, auditor.toml beside --config."),
    ] = None,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Accept the gaps in the send journals that the auditor warns of now. A later gap warns again."""
    owner_config = load_config(config, OwnerConfig)
    auditor_config = load_config(auditor_file, AuditorConfig) if auditor_file else load_auditor_config(config)
    owner_signer = signer.Signer(owner_config.key_directory, owner_config.archive_directory)
    details = acknowledge_gaps(auditor_config, owner_signer, reason, timeout_seconds)
    text = (
        "\n".join(f"Acknowledged: {detail}." for detail in details) or "No journal gap needs acknowledging."
    )
    print_result({"acknowledged": details}, text, is_json)


@app.command("sign", epilog=format_example("egressgate policy sign command-5f1c.txt --key owner.key"))
def sign_statements(
    statement_files: Annotated[list[Path], typer.Argument(metavar="STATEMENT...")],
    key_file: Annotated[Path, typer.Option("--key", metavar="FILE", help="A key file or a .pkcs11 file.")],
    is_json: JsonOption = False,
) -> None:
    """Write a detached signature beside each statement, and show what was signed. It uses no network."""
    key = load_message_signer(key_file)
    statements = [signer.read_unsigned_statement(file) for file in statement_files]
    signature_files = []
    for statement, file in zip(statements, statement_files, strict=True):
        print_progress(f"{statement.kind}: {msgspec.json.format(msgspec.json.encode(statement)).decode()}")
        if isinstance(statement, Command) and statement.expires_at and statement.expires_at < NO_EXPIRY:
            print_progress(f"The gate accepts it only before {convert_to_date(statement.expires_at)} (UTC).")
        signature_files.append(signer.write_detached_signature(statement, file, key))
    print_result({"signature_files": signature_files}, "\n".join(map(str, signature_files)), is_json)
