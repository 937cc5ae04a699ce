"""`egressgate roster`: the keys and witnesses of a site's gate, or of the vendor's model log."""

from pathlib import Path
from typing import Annotated

import msgspec
import tomli_w
import typer

from egressgate.admin import site_proposals
from egressgate.admin.replacement import describe_needed_certificate
from egressgate.admin.roster_changes import RosterEditor, RosterResult
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    TimeoutOption,
    create_app,
    format_example,
    format_table,
    print_progress,
    print_result,
)
from egressgate.cli.node_options import parse_owner_key
from egressgate.errors import NotFoundError, UnavailableError
from egressgate.ledger.chain import RosterNotes
from egressgate.ledger.revocation import ClientRole, compute_minimum_serials, list_auditor_keys
from egressgate.ledger.roster import Roster, Witness
from egressgate.owner.supersession import KeyKind
from egressgate.transport.config import Config, load_config
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

app = create_app(
    "Change the keys and witnesses of a gate (--config owner.toml) or of the model log (--config "
    "operator.toml). Earlier proofs stay valid. After a timeout, repeat the command with --resume."
)

_REVOCATIONS_STEP = " Copy each node's tls/revocations.json to its machine, so that no restore undoes this."
_CONFIG = "--config acme/owner.toml"

PrepareOption = Annotated[
    bool, typer.Option("--prepare", help="Only write the new key files, to copy them to the replicas first.")
]
ResumeOption = Annotated[
    bool, typer.Option("--resume", help="Finish the interrupted change, instead of making a new one.")
]


class _WitnessList(Config, frozen=True, kw_only=True):
    threshold: int | None = None  # Default: the lowest that excludes a fork.
    witness: tuple[Witness, ...]


@app.command("show", epilog=format_example(f"egressgate roster show {_CONFIG}"))
def show_roster(
    config: ConfigOption,
    epoch: Annotated[int | None, typer.Option(min=0, help="An earlier roster.")] = None,
    is_policy: Annotated[bool, typer.Option("--policy", help="Print it as a C2SP tlog-policy file.")] = False,
    is_witness_file: Annotated[
        bool, typer.Option("--witnesses", help="Print the file that set-witnesses reads.")
    ] = False,
    is_json: JsonOption = False,
) -> None:
    """Show the keys that sign the log."""
    chain = RosterEditor(config).get_chain()
    rosters = chain.rosters
    if epoch is not None and epoch >= len(rosters):
        raise NotFoundError(f"the newest roster has epoch {len(rosters) - 1}")
    roster = rosters[-1 if epoch is None else epoch]
    if is_witness_file:
        witness_file = _WitnessList(threshold=roster.witness_threshold, witness=roster.witnesses)
        text = tomli_w.dumps(msgspec.to_builtins(witness_file))
    else:
        text = (
            roster.format_policy() if is_policy else _format_roster(roster, chain.notes[: roster.epoch + 1])
        )
    print_result(roster, text.rstrip("\n"), is_json)


@app.command("replace-replica", epilog=format_example(f"egressgate roster replace-replica 1 {_CONFIG}"))
def replace_replica(
    member_id: Annotated[int, typer.Argument(metavar="MEMBER")],
    config: ConfigOption,
    is_prepare_only: PrepareOption = False,
    is_resume: ResumeOption = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Write a new directory for a lost replica, and revoke the lost one's key and certificate.

    Copy the directory to a machine with the same address, and start it. It fills its disk from the others.
    """
    editor = RosterEditor(config, timeout_seconds)
    result = editor.replace_replica(member_id, is_prepare_only=is_prepare_only, is_resume=is_resume)
    if result.is_check_only:
        text = (
            f"This call replaced nothing: the replacement in roster {result.roster.epoch} is now complete. "
            f"If member {member_id} has been lost again since, run this command without --resume."
        )
        print_result(result, text, is_json)
        return
    node = editor.get_member(member_id)
    directory = config.parent / node.directory_name
    if result.needs_certificate:
        serial = result.roster.replicas[member_id].serial
        print_progress(describe_needed_certificate(editor.organisation, node, serial))
    serials_file = editor.organisation.serials_file
    instruction = (
        f" Start the new replica from {directory}, and copy {serials_file} to that client's machine."
    )
    _print_change(result, instruction, is_json)


@app.command(
    "rotate-key", epilog=format_example(f"egressgate roster rotate-key replica --member 1 {_CONFIG}")
)
def rotate_key(
    kind: Annotated[KeyKind, typer.Argument()],
    config: ConfigOption,
    member_id: Annotated[int | None, typer.Option("--member", help="Which replica.")] = None,
    new_owner_key: Annotated[
        str | None,
        typer.Option("--new-key", metavar="KEY", help="For the owner: an offline key, or a .pkcs11 file."),
    ] = None,
    is_prepare_only: PrepareOption = False,
    is_resume: ResumeOption = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Replace one key and revoke the old one. No node needs a restart."""
    editor = RosterEditor(config, timeout_seconds)
    result = editor.rotate_key(
        kind, member_id, parse_owner_key(new_owner_key), is_prepare_only=is_prepare_only, is_resume=is_resume
    )
    prepared_files = "them to the replicas"
    if kind == "log" and any(each.is_standard for each in result.roster.witnesses):
        prepared_files += f", and have each standard witness's operator register {result.roster.log_key}"
    _print_change(result, "", is_json, prepared_files)


@app.command(
    "revoke-certificate", epilog=format_example(f"egressgate roster revoke-certificate releaser {_CONFIG}")
)
def revoke_certificate(
    role: Annotated[ClientRole, typer.Argument()],
    config: ConfigOption,
    is_prepare_only: Annotated[
        bool,
        typer.Option("--prepare", help="Only write the new certificate, to copy it to its machine first."),
    ] = False,
    is_resume: ResumeOption = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Issue a new TLS key and certificate for a gate's client or the operator, and revoke its earlier ones.

    Every replica then refuses them, on open connections too. No node needs a restart.
    """
    editor = RosterEditor(config, timeout_seconds)
    result = editor.revoke_certificate(role, is_prepare_only=is_prepare_only, is_resume=is_resume)
    directory = editor.organisation.list_tls_destinations(role)[0].certificate_file.parent
    instruction = f" Copy {directory} to each machine that runs the {role}."
    if role == "auditor":
        instruction += " If its directory leaked, also run `roster rotate-key auditor`."
    elif role in ("owner", "operator"):
        instruction += _REVOCATIONS_STEP
    _print_change(result, instruction, is_json, prepared_files=f"{directory} to the {role}'s machine")


@app.command(
    "set-witnesses",
    epilog=format_example(
        f"egressgate roster show --witnesses {_CONFIG} > witnesses.toml",
        f"egressgate roster set-witnesses witnesses.toml {_CONFIG}",
    ),
)
def set_witnesses(
    witness_file: Annotated[Path, typer.Argument(metavar="FILE")],
    config: ConfigOption,
    is_override: Annotated[
        bool, typer.Option("--override", help="The old quorum is lost for good. Every audit will flag this.")
    ] = False,
    is_resume: ResumeOption = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Replace the witnesses. Both the old and the new quorum must cosign the change."""
    contents = load_config(witness_file, _WitnessList)
    editor = RosterEditor(config, timeout_seconds)
    try:
        result = editor.set_witnesses(
            contents.witness, contents.threshold, is_override=is_override, is_resume=is_resume
        )
    except UnavailableError as error:
        # The site's own witness must cosign the override, and cannot catch up from the lost witnesses.
        path = site_proposals.find_own_witness_config(editor.organisation)
        if is_override and path and editor.get_chain().roster.witnesses == contents.witness:
            site_proposals.update_witness_peers(editor)
            raise UnavailableError(
                f"{error}. The site's own witness may await the lost ones. Unless you have done so, "
                f"copy {path} to its machine, and restart it. Then run this again"
            ) from error
        raise
    paths = site_proposals.update_witness_peers(editor)
    _print_change(result, "".join(f" Copy {path} to its machine, and restart it." for path in paths), is_json)


@app.command("accept-proposal", epilog=format_example(f"egressgate roster accept-proposal SHA256 {_CONFIG}"))
def accept_proposal(
    sha256: Annotated[str, typer.Argument(metavar="SHA256", help="The digest from `policy show`.")],
    config: ConfigOption,
    vendor_key: Annotated[
        str | None,
        typer.Option(metavar="KEY", help="For a new vendor key: the one that the vendor publishes."),
    ] = None,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Use the shard, witnesses and URLs that the vendor proposes, if each new one answers a probe.

    The site's own witnesses and its threshold stay as they are. It also accepts the vendor's new key, or its
    new certificate authority.
    """
    result = site_proposals.accept_proposal(config, sha256, timeout_seconds, vendor_key)
    lines = [*result.changes, f"Roster {result.roster.epoch} is in force, and its shard holds the log."]
    lines += [f"Copy {path} to its machine, and restart what reads it." for path in result.changed_files]
    print_result(result, "\n".join(lines), is_json)


@app.command("write-serials", epilog=format_example(f"egressgate roster write-serials {_CONFIG}"))
def write_serials(
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Write replica-serials.json from the log's roster. A releaser sends no totals without that file.

    If the owner's or the operator's certificate was revoked, also write each node's tls/revocations.json.
    """
    path, has_revocations = RosterEditor(config, timeout_seconds).write_serials()
    text = f"Copy {path} to each machine that runs that client." + _REVOCATIONS_STEP * has_revocations
    print_result({"serials_file": path, "has_revocations": has_revocations}, text, is_json)


@app.command("cancel", epilog=format_example(f"egressgate roster cancel {_CONFIG}"))
def cancel_change(config: ConfigOption, is_json: JsonOption = False) -> None:
    """Forget an unfinished change, so that another can start. It undoes nothing that the log committed."""
    description = RosterEditor(config).cancel_change()
    text = f"Forgot `roster {description}`." if description else "No change is unfinished."
    print_result({"cancelled": description}, text, is_json)


def _print_change(
    result: RosterResult, instruction: str, is_json: bool, prepared_files: str = "them to the replicas"
) -> None:
    if result.index is None:
        text = f"The key files are written. Copy {prepared_files}, then run this again without --prepare."
    else:
        text = (
            f"Roster {result.roster.epoch} is entry {result.index} of the log, and is in force.{instruction}"
        )
    print_result(result, "Resumed the change that was prepared earlier. " * result.is_resumed + text, is_json)


def _format_roster(roster: Roster, roster_notes: RosterNotes) -> str:
    rows = [("owner", roster.owner_key), ("log", roster.log_key)]
    rows += [(f"replica {member_id}", replica.key) for member_id, replica in enumerate(roster.replicas)]
    rows += [("auditor", key) for key in list_auditor_keys(roster)]
    rows += [("witness" + " (mandatory)" * witness.is_mandatory, witness.key) for witness in roster.witnesses]
    summary = (
        f"Roster {roster.epoch} of {roster.origin}: a checkpoint needs {roster.replica_majority} replicas, "
        f"every mandatory witness and {roster.witness_threshold} other witnesses."
    )
    revocations = [
        f"The {role}'s certificates below serial {serial} are revoked."
        for role, serial in compute_minimum_serials(roster_notes).items()
    ]
    return "\n".join((summary, format_table(("ROLE", "KEY"), rows), *revocations))
