"""Updates witnesses, and creates them after `vendor init`: one in place of a lost one, or a whole group."""

import secrets
from collections.abc import Sequence
from pathlib import Path
from urllib.parse import urlsplit

from msgspec.structs import replace

from egressgate.admin.config_editor import ConfigEditor, add_item
from egressgate.admin.moves import MoveResult, move_node
from egressgate.aggregator.config import OperatorConfig
from egressgate.errors import InputError, NotFoundError
from egressgate.modellog.config import ModelLogConfig
from egressgate.owner.files import hold_lock
from egressgate.provision.layout import DATA_DIRECTORY_NAME, Address, NodeLayout, VendorLayout
from egressgate.provision.organisation import Organisation
from egressgate.provision.vendor import (
    VENDOR_FILE_NAME,
    create_witness_group,
    load_vendor_record,
    write_vendor_record,
)
from egressgate.transport.config import load_config
from egressgate.witness.config import WitnessConfig


def add_witness_group(config_file: Path, addresses: Sequence[Address]) -> tuple[int, list[NodeLayout]]:
    """Create the directories of one more group. Return its index and its nodes."""
    directory = config_file.parent
    load_vendor_record(directory)  # Names the cause if this is not the vendor's directory.
    with hold_lock(directory / "lock"):
        record, config = load_vendor_record(directory), load_config(config_file, OperatorConfig)
        index = len(record.witness_groups)
        layout = replace(record.layout, witness_groups=(*record.layout.witness_groups, tuple(addresses)))
        vendor = Organisation(directory, layout, config.tls.ca_file)
        for node in layout.list_witnesses(index):
            if (directory / node.directory_name).exists():
                raise InputError(
                    f"{directory / node.directory_name} exists, but {VENDOR_FILE_NAME} has no such witness; "
                    "if an interrupted call created it, delete it"
                )
        group = create_witness_group(vendor, layout, index, config.vendor_keys[0])
        editor = ConfigEditor()
        operator = editor.open_document(config_file, OperatorConfig)
        for witness in group:
            add_item(operator, "other_witness_urls", witness.url)
            if config.outbound.direct_hosts:
                add_item(operator["outbound"], "direct_hosts", str(urlsplit(witness.url).hostname))
        editor.write_changes()
        write_vendor_record(
            directory, replace(record, layout=layout, witness_groups=(*record.witness_groups, group))
        )
    return index, layout.list_witnesses(index)


def add_direct_shard_hosts(vendor: Organisation, shard: str) -> list[Path]:
    """Add the hosts of `shard` to the `direct_hosts` of nodes that call shards. Return the changed files."""
    editor, nodes = ConfigEditor(), vendor.layout.list_nodes()
    hosts = [str(urlsplit(node.url).hostname) for node in nodes if node.group == shard]
    for node in nodes:
        if node.role not in ("witness", "model-log") or not (path := vendor.get_config_file(node)).exists():
            continue
        config_type = WitnessConfig if node.role == "witness" else ModelLogConfig
        outbound = editor.open_document(path, config_type).get("outbound", {})
        for host in hosts if outbound.get("direct_hosts") else ():
            add_item(outbound, "direct_hosts", host)
    return editor.write_changes()


def replace_witness(config_file: Path, name: str, address: Address) -> MoveResult:
    """Give the lost witness `name` a new key, certificate and address. It keeps its name and public URL."""
    directory = config_file.parent
    group_index, _ = _find_witness(load_vendor_record(directory).layout, name)

    def replace_key() -> None:
        record = load_vendor_record(directory)
        _, node = _find_witness(record.layout, name)
        if (
            data_directory := directory / node.directory_name / DATA_DIRECTORY_NAME
        ).exists():  # It is bound to the old key.
            data_directory.rename(directory / f"{name}-replaced-data-{secrets.token_hex(4)}")
        vendor = Organisation(directory, record.layout)
        vendor.get_witness_key_file(node).unlink(missing_ok=True)
        successor = vendor.create_witness_key(node, is_mandatory=False)
        groups = tuple(
            tuple(successor if witness.url == node.url else witness for witness in group)
            for group in record.witness_groups
        )
        write_vendor_record(directory, replace(record, witness_groups=groups))

    result = move_node(config_file, name, address, None, allows_direct_sites=True, finish_move=replace_key)
    return replace(result, needs_roster_update=group_index == 0, direct_sites=[])


def _find_witness(layout: VendorLayout, name: str) -> tuple[int, NodeLayout]:
    for group_index in range(len(layout.witness_groups)):
        for node in layout.list_witnesses(group_index):
            if node.name == name:
                return group_index, node
    raise NotFoundError(f"{layout.name} has no witness named {name!r}")
