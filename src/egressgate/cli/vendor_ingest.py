"""`egressgate vendor add-ingest` and `remove-ingest`."""

from typing import Annotated

import typer

from egressgate.admin import ingest_nodes
from egressgate.admin.replacement import describe_needed_certificate, is_authority_external
from egressgate.aggregator.config import OperatorConfig
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    TimeoutOption,
    format_example,
    print_progress,
    print_result,
)
from egressgate.cli.node_options import parse_addresses
from egressgate.cluster.provisioning import update_topology
from egressgate.errors import UnavailableError
from egressgate.provision.balancer import BALANCER_NAME, RELOAD_STEP
from egressgate.provision.organisation import Organisation
from egressgate.provision.vendor import load_vendor_record
from egressgate.transport.config import load_config
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

app = typer.Typer()

_CONFIG = "--config vendor/operator.toml"


@app.command("add-ingest", epilog=format_example(f"egressgate vendor add-ingest i0:7430,i1:7430 {_CONFIG}"))
def add_ingest_nodes(
    addresses: Annotated[list[str], typer.Argument(metavar="HOST:PORT,...")],
    config: ConfigOption,
    payload_uri: Annotated[
        str | None, typer.Option(metavar="URI", help="[default: the one in the shards' node.toml]")
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """Create stateless nodes that move payloads between sites and the object store, for every shard."""
    nodes = ingest_nodes.add_ingest_nodes(config, parse_addresses(addresses), payload_uri)
    vendor = Organisation(config.parent, load_vendor_record(config.parent).layout)
    update_topology(config.parent, vendor.layout)
    if is_authority_external(vendor, load_config(config, OperatorConfig).tls):
        for node in nodes:
            print_progress(describe_needed_certificate(vendor, node, serial=0))
    directories = {node.name: config.parent / node.directory_name for node in nodes}
    text = (
        f"Created {', '.join(directories)} in {config.parent}. Run each with `aggregator serve`.\n"
        f"{RELOAD_STEP} One on a node's own machine runs from {BALANCER_NAME}/NODE.\n"
        f"Copy {config} to the machine that merges."
    )
    print_result({"nodes": directories}, text, is_json)


@app.command("remove-ingest", epilog=format_example(f"egressgate vendor remove-ingest ingest-1 {_CONFIG}"))
def remove_ingest_node(
    name: Annotated[str, typer.Argument(metavar="NODE")],
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Remove an ingest node's routes and directory, and revoke its certificate. It may be dead or running."""
    result = ingest_nodes.remove_ingest_node(config, name, timeout_seconds)
    update_topology(config.parent, load_vendor_record(config.parent).layout)
    text = (
        f"Removed {name}. Stop it, and remove its machine from the public URL's addresses.\n"
        f"{RELOAD_STEP}\n"
        "Copy tls/revocations.json of each shard and model log replica, so that no restore undoes this."
    )
    print_result(result, text, is_json)
    if causes := [f"{replica}: {cause}" for replica, cause in result.unconfirmed_replicas.items()]:
        raise UnavailableError(
            f"these replicas admit {name} until this command is repeated, or they have their new "
            f"tls/revocations.json: {'; '.join(causes)}"
        )
