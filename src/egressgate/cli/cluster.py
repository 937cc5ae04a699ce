"""`egressgate cluster`."""

from pathlib import Path
from typing import Annotated

import typer

from egressgate.cli.common import (
    JsonOption,
    TimeoutOption,
    create_app,
    format_example,
    format_table,
    print_progress,
    print_result,
)
from egressgate.cluster.clock import parse_time
from egressgate.cluster.control import DEFAULT_START_TIMEOUT_SECONDS, Cluster, NodeStatus

app = create_app(
    "Start, inspect and stop a local cluster: a vendor and its sites, one process for each node."
)

DirectoryOption = Annotated[Path, typer.Option("--dir", metavar="DIR", help="The cluster's directory.")]
HostOption = Annotated[
    str | None, typer.Option("--host", help="Only the nodes that the topology file places on this host.")
]


@app.command("up", epilog=format_example("egressgate cluster up --dir run --sites 4 --plan plan.toml"))
def start_cluster(
    directory: DirectoryOption,
    site_count: Annotated[int | None, typer.Option("--sites", help="Required for a new cluster.")] = None,
    replica_count: Annotated[int | None, typer.Option("--replicas", help="3 or 5. [default: 3]")] = None,
    shard_count: Annotated[int | None, typer.Option("--shards", help="[default: 1]")] = None,
    plan_file: Annotated[
        Path | None, typer.Option("--plan", metavar="FILE", help="[default: a count and a histogram]")
    ] = None,
    epsilon: Annotated[
        str | None, typer.Option(help="Each site's budget for a quarter. [default: 8]")
    ] = None,
    delta: Annotated[str | None, typer.Option(help="[default: 1e-6]")] = None,
    runs_per_period: Annotated[int | None, typer.Option(help="[default: the days in the quarter]")] = None,
    clock: Annotated[
        str | None, typer.Option(metavar="RFC3339", help="Start at this simulated time.")
    ] = None,
    recheck_interval_seconds: Annotated[
        float | None,
        typer.Option("--recheck-interval", metavar="S", help="Of idle gates, at most. [default: 3600]"),
    ] = None,
    payload_uri: Annotated[
        str | None,
        typer.Option(metavar="URI", help="An object store for payloads. [default: the shards' disks]"),
    ] = None,
    host: HostOption = None,
    timeout_seconds: TimeoutOption = DEFAULT_START_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Create a cluster, or restart the one in DIR, and return when it is ready."""
    # The other subcommands do not need the provisioning code, and fault tests call them often.
    from egressgate.cluster import local
    from egressgate.owner.plan_file import read_plan_file

    options = local.ClusterOptions(
        site_count=site_count,
        replica_count=replica_count,
        shard_count=shard_count,
        plan=None if plan_file is None else read_plan_file(plan_file),
        epsilon=epsilon,
        delta=delta,
        runs_per_period=runs_per_period,
        clock=None if clock is None else parse_time(clock),
        recheck_interval_seconds=recheck_interval_seconds,
        payload_uri=payload_uri,
    )
    print_progress(f"Starting the cluster in {directory}")
    cluster = local.start_cluster(directory, options, host=host, timeout_seconds=timeout_seconds)
    text = f"{len(cluster.nodes)} nodes are ready. Client configuration is in {directory / 'sites'}."
    print_result({"nodes": cluster.get_status() if is_json else []}, text, is_json)


@app.command("status", epilog=format_example("egressgate cluster status --dir run --json"))
def show_status(directory: DirectoryOption, host: HostOption = None, is_json: JsonOption = False) -> None:
    """List every node with its process, address and directories."""
    nodes = Cluster(directory, host).get_status()
    rows = [(node.name, node.role, _describe_state(node), node.pid, node.url) for node in nodes]
    print_result({"nodes": nodes}, format_table(("NAME", "ROLE", "STATE", "PID", "URL"), rows), is_json)


@app.command("start", epilog=format_example("egressgate cluster start site-0000-gate-1 --dir run"))
def start_nodes(
    names: Annotated[list[str], typer.Argument(metavar="NODE...")],
    directory: DirectoryOption,
    timeout_seconds: TimeoutOption = DEFAULT_START_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Start stopped nodes on whatever their data directories hold. It waits for no quorum."""
    Cluster(directory).start_nodes(names, timeout_seconds)
    print_result({"running": names}, f"Running: {' '.join(names)}", is_json)


@app.command("clock", epilog=format_example("egressgate cluster clock 2030-04-01T02:00:00Z --dir run"))
def set_clock(
    time_text: Annotated[str, typer.Argument(metavar="RFC3339")],
    directory: DirectoryOption,
    names: Annotated[
        list[str] | None, typer.Option("--node", metavar="NODE", help="Set only this node's clock.")
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """Set the simulated time, which keeps running. Without --node, it replaces every node's own setting."""
    value = parse_time(time_text)
    Cluster(directory).set_clock(value, names or ())
    text = f"The time is {value.isoformat()} on {' '.join(names) if names else 'every node and client'}."
    print_result({"time": value, "nodes": names or None}, text, is_json)


@app.command("down", epilog=format_example("egressgate cluster down --dir run"))
def stop_cluster(directory: DirectoryOption, host: HostOption = None, is_json: JsonOption = False) -> None:
    """Stop every process of the cluster. Its data stays in DIR."""
    Cluster(directory, host).stop_nodes()
    print_result({"ok": True}, "The cluster is stopped.", is_json)


def _describe_state(node: NodeStatus) -> str:
    if node.pid is None:
        return "stopped"
    return "paused" if node.is_paused else "leader" if node.is_leader else "running"
