"""`egressgate node`: checking a node before a reboot, and excluding, backing up and moving it."""

from typing import Annotated

import typer
from msgspec.structs import asdict, replace

from egressgate.admin import exclusion, issued_serials, moves, node_status, retirement, roster_urls
from egressgate.admin.roster_changes import RosterEditor
from egressgate.api.exclusion import describe_members, describe_stall
from egressgate.cli import node_backup
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    TimeoutOption,
    create_app,
    format_example,
    print_progress,
    print_result,
)
from egressgate.errors import EgressGateError, InputError, RefusedError
from egressgate.provision.balancer import RELOAD_STEP
from egressgate.provision.ingest import ROUTES_STEP
from egressgate.provision.layout import Address
from egressgate.transport.config import load_config
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

app = create_app(
    "Check a node before a reboot, exclude it, back it up, or move it: stop, retire, then move it."
)
app.command(
    "backup", epilog=format_example("egressgate node backup --output gate-0.tar --config gate-0/node.toml")
)(node_backup.write_backup)
app.command(
    "verify-backup",
    epilog=format_example("egressgate node verify-backup gate-0.tar --config gate-0/node.toml"),
)(node_backup.verify_backup)


@app.command("check-stop", epilog=format_example("egressgate node check-stop --config gate-0/node.toml"))
def check_stop(
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Check that a running node's group keeps its quorum if the node reboots now.

    Exits with 0 if so, with 3 if the reboot would stop the group, and with 75 if that is unknown.
    """
    name, verdict = node_status.check_stop(config, timeout_seconds)
    summary = f"{name} can reboot now" if verdict.is_safe else f"A reboot of {name} would stop its group"
    lines = [f"  {each.peer}: {each.unavailable_reason or 'available'}" for each in verdict.peers]
    report = node_status.read_membership(config, timeout_seconds)
    if report.awaited_ids:
        verdict = replace(verdict, reason=f"{verdict.reason}; {describe_stall(report.awaited_ids)}")
    elif report.excluded_ids:
        lines.append(
            f"The group has excluded {describe_members(report.excluded_ids)}, so it resumes by itself after "
            "a reboot of the others."
        )
    result = {"node": name} | asdict(verdict) | asdict(report)
    print_result(result, "\n".join([f"{summary}: {verdict.reason}.", *lines]), is_json)
    raise typer.Exit(0 if verdict.is_safe else RefusedError.exit_code)


@app.command(
    "exclude",
    epilog=format_example("egressgate node exclude gate-2 --disks-not-restored --config acme/owner.toml"),
)
def exclude_node(
    name: Annotated[str, typer.Argument(metavar="NODE", help="The name of its directory.")],
    config: ConfigOption,
    are_disks_intact: Annotated[
        bool,
        typer.Option(
            "--disks-not-restored", help="No running member's disk was restored, emptied or rolled back."
        ),
    ] = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Let a majority of replicas that have rebooted continue without one that is down.

    Give it owner.toml or operator.toml. It excludes every member that does not answer. Each is readmitted by
    itself when it returns.
    """
    if not are_disks_intact:
        raise InputError(
            "a replica cannot tell a reboot from the restore of a disk snapshot, which can undo a stop or a "
            "charge; pass --disks-not-restored if no running member's disk was restored"
        )
    result = exclusion.exclude_node(config, name, timeout_seconds)
    print_result(result, f"{result.group} continues without {', '.join(result.excluded)}.", is_json)


@app.command("retire", epilog=format_example("egressgate node retire --config witness-0/node.toml"))
def retire_node(config: ConfigOption, is_json: JsonOption = False) -> None:
    """Keep a stopped node from starting on this machine again, and print the code for `node move`."""
    node = load_config(config, retirement.NodeFilesConfig)
    code = retirement.retire_node(node)
    text = f"{node.name} can no longer start here. Pass `--retired {code}` to `egressgate node move`."
    print_result({"node": node.name, "retirement_code": code}, text, is_json)


@app.command(
    "move",
    epilog=format_example(
        "egressgate node move witness-0 w4:7400 --retired CODE --config vendor/operator.toml"
    ),
)
def move_node(
    name: Annotated[str, typer.Argument(metavar="NODE", help="The name of its directory.")],
    address: Annotated[str, typer.Argument(metavar="HOST:PORT")],
    config: ConfigOption,
    retirement_code: Annotated[
        str | None, typer.Option("--retired", metavar="CODE", help="From `node retire` on the old machine.")
    ] = None,
    is_disk_destroyed: Annotated[
        bool,
        typer.Option("--disk-destroyed", help="The node's old copy no longer exists, so it has no code."),
    ] = False,
    allows_direct_sites: Annotated[
        bool, typer.Option("--allow-direct-sites", help="Move it although sites keep its old address.")
    ] = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Change a node's address, issue its certificate, and update the configurations that name it.

    Give it owner.toml or operator.toml. It prints the remaining steps. With --disk-destroyed, it revokes the
    node's earlier copies, and logs that if the node is a replica of a gate or of the model log.
    """
    if (retirement_code is not None) == is_disk_destroyed:
        raise InputError("pass either --retired, with the code from `node retire`, or --disk-destroyed")

    def report_move(result: moves.MoveResult) -> None:
        if result.needs_serial_update:
            print_progress("logging the revocation of the old copy")
            try:
                editor = RosterEditor(config, timeout_seconds)
                roster_urls.update_roster_serials(editor, editor.read_archived_chain().roster)
                result = replace(
                    result,
                    needs_serial_update=False,
                    changed_files=[*result.changed_files, editor.organisation.serials_file],
                )
            except EgressGateError as error:  # The group may need the moved replica for its quorum.
                # The move is finished, and refuses a repeat.
                detail = str(error).replace("run this command again", "run `egressgate node update-roster`")
                print_progress(f"warning: the log has not confirmed the revocation of the old copy: {detail}")
        print_result(result, describe_steps(result), is_json)

    moves.move_node(
        config,
        name,
        Address.parse_text(address),
        retirement_code,
        allows_direct_sites=allows_direct_sites,
        fetch_highest_serial=issued_serials.fetch_highest_serial,
        report_move=report_move,
    )


def describe_steps(result: moves.MoveResult, *, keeps_data: bool = True) -> str:
    data = ", and any data/ of the old machine," if keeps_data else ""
    steps = [f"Copy {result.directory}{data} to the new machine. Start the node."]
    if result.needs_certificate:
        host = Address.parse_text(result.address).host
        serial = f", with serialNumber={result.needed_serial}" if result.needed_serial else ""
        steps.insert(
            0, f"Give the node a new TLS key, and a certificate for {host} from your own authority{serial}."
        )
    if result.needs_balancer_reload:
        steps.append(RELOAD_STEP)
    if result.needs_ingest_routes:
        steps.append(ROUTES_STEP)
    if result.direct_sites:
        steps.append(f"Forward {result.old_address} to it, for {len(result.direct_sites)} sites.")
    if result.changed_files:
        files = "".join(f"\n   {path}" for path in result.changed_files)
        steps.append(
            f"Copy these files to their machines, and restart what reads them, one at a time:{files}"
        )
    if result.needs_roster_update and result.direct_sites:
        steps.append(
            "Keep forwarding until every site can reach the new address and you have then run "
            "`egressgate node update-roster`: the model log's roster has the old address too."
        )
    elif result.needs_roster_update:
        steps.append(
            "Run `egressgate node update-roster`, because the log's roster has an old address or key."
        )
    if result.needs_serial_update:
        steps.append("Run `egressgate node update-roster`. Until then, clients accept the node's old copy.")
    lines = (f"{number}. {step}" for number, step in enumerate(steps, 1))
    return "\n".join([f"The address of {result.node} is now {result.address}.", *lines])


@app.command("update-roster", epilog=format_example("egressgate node update-roster --config acme/owner.toml"))
def update_roster(
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Log the addresses and serials of moved nodes, which must be running, in the roster."""
    roster = roster_urls.update_roster_urls(config, timeout_seconds)
    print_result(roster, f"Roster {roster.epoch} has the present addresses.", is_json)
