"""Adds and removes the vendor's ingest nodes. No site takes part."""

import asyncio
import functools
import shutil
from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from egressgate.admin.config_editor import ConfigEditor
from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.session import Session, run_operation
from egressgate.api.ingest import REVOKE_INGEST_NODES, RemovedIngestNodes
from egressgate.errors import EgressGateError, NotFoundError
from egressgate.provision.balancer import BALANCER_NAME
from egressgate.provision.ingest import create_ingest_node, find_payload_uri
from egressgate.provision.layout import Address, NodeLayout, VendorLayout
from egressgate.provision.organisation import Organisation
from egressgate.provision.vendor import VendorRecord, load_vendor_record, write_vendor_record
from egressgate.shard.object_client import parse_payload_uri
from egressgate.transport.config import load_config
from egressgate.transport.rpc import call_endpoint


class IngestRemoval(msgspec.Struct, frozen=True, kw_only=True):
    node: str
    # By replica: why it has not confirmed the revocation. It admits the node until it has revocations.json.
    unconfirmed_replicas: dict[str, str]


def add_ingest_nodes(
    config_file: Path, addresses: Sequence[Address], payload_uri: str | None = None
) -> list[NodeLayout]:
    """Create a node's directory for each address. `payload_uri` is by default that of the shards."""
    directory = config_file.parent
    with Organisation(directory, load_vendor_record(directory).layout).hold_lock():
        record, config = load_vendor_record(directory), load_config(config_file, OperatorConfig)
        layout = record.layout
        # `operator.toml` is written last, so it lacks the nodes of an interrupted attempt.
        if layout.ingest[-len(addresses) :] != tuple(addresses) or addresses[-1].url in (
            config.ingest_urls or ()
        ):
            layout = replace(layout, ingest=(*layout.ingest, *addresses))
        vendor = Organisation(directory, layout, config.tls.ca_file)
        parse_payload_uri(payload_uri := payload_uri or find_payload_uri(vendor))
        nodes = layout.list_ingest_nodes()[-len(addresses) :]
        for node in nodes:
            create_ingest_node(vendor, layout, node, payload_uri)
        _write_layout(config_file, record, layout)
    return nodes


def remove_ingest_node(config_file: Path, name: str, timeout_seconds: float) -> IngestRemoval:
    """Remove the routes to a node, delete its directory, and revoke its certificate. It can be repeated."""
    directory = config_file.parent
    with Organisation(directory, load_vendor_record(directory).layout).hold_lock():
        record = load_vendor_record(directory)
        addresses = {f"ingest-{index}": address for index, address in enumerate(record.layout.ingest)}
        if name not in addresses:
            names = ", ".join(node.name for node in record.layout.list_ingest_nodes()) or "none"
            raise NotFoundError(f"{record.layout.name} has no ingest node named {name!r}; it has {names}")
        addresses[name] = None
        layout = replace(record.layout, ingest=tuple(addresses.values()))
        vendor = Organisation(directory, layout)
        revocations = vendor.read_revocations()
        removed_names = frozenset([name, *(revocations.removed_ingest_nodes or ())])
        vendor.write_revocations(replace(revocations, removed_ingest_nodes=removed_names))
        _write_layout(config_file, record, layout)
        for path in filter(Path.exists, (directory / name, directory / BALANCER_NAME / name)):
            shutil.rmtree(path)
    operation = functools.partial(_revoke_certificates, layout, removed_names)
    return IngestRemoval(
        node=name, unconfirmed_replicas=run_operation(config_file, operation, timeout_seconds)
    )


def _write_layout(config_file: Path, record: VendorRecord, layout: VendorLayout) -> None:
    editor = ConfigEditor()
    operator = editor.open_document(config_file, OperatorConfig)
    operator["ingest_urls"] = [node.url for node in layout.list_ingest_nodes()]
    write_vendor_record(config_file.parent, replace(record, layout=layout))
    editor.write_changes()


async def _revoke_certificates(
    layout: VendorLayout, names: frozenset[str], session: Session
) -> dict[str, str]:
    message, failures = RemovedIngestNodes(names=names), {}

    async def call_replica(node: NodeLayout) -> None:
        try:
            await call_endpoint(
                session.http, node.address.url, REVOKE_INGEST_NODES, message, session.witness_timeout_seconds
            )
        except EgressGateError as error:
            failures[node.name] = str(error)

    await asyncio.gather(*(call_replica(node) for node in layout.list_nodes() if node.group))
    return dict(sorted(failures.items()))
