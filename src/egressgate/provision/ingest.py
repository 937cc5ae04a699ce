"""The directories of the vendor's ingest nodes."""

import collections
from urllib.parse import urlsplit

from egressgate.errors import InputError
from egressgate.owner.files import write_json_file
from egressgate.provision.balancer_pool import get_pool_name
from egressgate.provision.layout import NodeLayout, VendorLayout
from egressgate.provision.organisation import Organisation
from egressgate.shard.config import ShardConfig
from egressgate.shard.ingest_config import ROUTES_FILE_NAME, IngestConfig, IngestRoutes
from egressgate.transport.config import load_config, write_config

ROUTES_STEP = f"Copy each ingest node's {ROUTES_FILE_NAME} to its machine. The node needs no restart."


def list_payload_uris(vendor: Organisation) -> list[str]:
    """Return each `payload_uri` of the shards' files in the vendor's directory once."""
    paths = [vendor.get_config_file(node) for node in vendor.layout.list_nodes() if node.role == "shard"]
    uris = (load_config(path, ShardConfig).payload_uri for path in paths if path.exists())
    return list(dict.fromkeys(filter(None, uris)))


def find_payload_uri(vendor: Organisation) -> str:
    if len(uris := list_payload_uris(vendor)) != 1:
        cause = "the shards' node.toml files have different ones" if uris else "no shard's node.toml has one"
        raise InputError(
            f"ingest nodes need the shards' payload_uri, but in {vendor.directory} {cause}; "
            "set it there, or pass --payload-uri"
        )
    return uris.pop()


def create_ingest_node(
    vendor: Organisation, layout: VendorLayout, node: NodeLayout, payload_uri: str
) -> None:
    """nginx checks one name for a whole pool, so each certificate also has that name."""
    vendor.issue_node_certificate(node, other_hosts=[get_pool_name(urlsplit(layout.public_url or ""))])
    config_file = vendor.get_config_file(node)
    config = IngestConfig(
        payload_uri=payload_uri,
        routes_file=config_file.with_name(ROUTES_FILE_NAME),
        **vendor.build_node_fields(node),
    )
    write_config(config_file, config)


def write_ingest_routes(vendor: Organisation, layout: VendorLayout) -> None:
    groups = collections.defaultdict[str, tuple[str, ...]](tuple)
    for node in layout.list_nodes():
        if node.group is not None:
            groups[node.group] += (node.address.url,)
    for node in layout.list_ingest_nodes():
        write_json_file(vendor.get_config_file(node).with_name(ROUTES_FILE_NAME), IngestRoutes(groups=groups))
