"""Moves a node to another address. It keeps its name, its signing keys and its data."""

from collections.abc import Callable
from pathlib import Path
from typing import Any, Literal
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from egressgate.admin.config_editor import ConfigEditor, add_item, replace_items
from egressgate.admin.public_url import list_direct_sites, write_vendor_layout
from egressgate.admin.retirement import NodeFilesConfig, check_retirement, get_retired_key_file
from egressgate.admin.roster_changes import RosterEditor
from egressgate.aggregator.config import OperatorConfig
from egressgate.audit.config import AuditorConfig
from egressgate.errors import InputError, NotFoundError, RefusedError
from egressgate.gate.config import GateConfig
from egressgate.modellog.config import ModelLogConfig
from egressgate.owner.config import OwnerConfig
from egressgate.owner.files import hold_lock, read_json_file, write_json_file
from egressgate.provision import site
from egressgate.provision.layout import (
    NODE_CONFIG_FILE_NAME,
    Address,
    NodeLayout,
    NodeRole,
    SiteLayout,
    VendorLayout,
    format_address,
)
from egressgate.provision.organisation import Organisation
from egressgate.releaser.accumulator.config import AccumulatorConfig
from egressgate.releaser.config import ReleaserConfig
from egressgate.shard.config import ShardConfig
from egressgate.transport import certificates
from egressgate.transport.config import NodeConfig, ReplicaConfig, TlsConfig, load_config, parse_address
from egressgate.transport.retirement_code import (
    add_destroyed_code,
    compute_retirement_code,
)
from egressgate.witness.config import WitnessConfig

_CONFIG_TYPES: dict[NodeRole, type[NodeConfig]] = {
    "gate": GateConfig,
    "witness": WitnessConfig,
    "shard": ShardConfig,
    "model-log": ModelLogConfig,
}


class MoveResult(msgspec.Struct, frozen=True, kw_only=True):
    node: str
    old_address: str
    address: str
    directory: Path
    changed_files: list[Path]  # The configurations of other nodes and of clients.
    needs_balancer_reload: bool
    needs_roster_update: bool  # The roster of the organisation's own log has the old address.
    direct_sites: list[str]  # They keep the old address.
    needs_certificate: bool  # Another authority issued the node's certificate, which is unchanged.
    needed_serial: int | None = None  # The lowest that the new certificate of that authority may have.
    needs_ingest_routes: bool = False  # The ingest nodes' routes have changed.
    needs_serial_update: bool = False  # The roster of the organisation's own log admits the destroyed copy.


class _UnfinishedMove(msgspec.Struct, frozen=True, kw_only=True):
    """What a repeated call can no longer derive from the files that an interrupted one changed."""

    format: Literal[1] = 1
    old_address: Address
    changed_files: tuple[str, ...] = ()  # Relative to the organisation's directory.
    retirement_code: str | None = None


def move_node(
    config_file: Path,
    name: str,
    address: Address,
    retirement_code: str | None,
    *,
    allows_direct_sites: bool = False,
    fetch_highest_serial: Callable[[Organisation, NodeLayout], int] = lambda *_: 0,
    finish_move: Callable[[], None] = lambda: None,
    report_move: Callable[[MoveResult], None] = lambda _: None,
) -> MoveResult:
    """Change the files of the organisation whose `owner.toml` or `operator.toml` is `config_file`.

    `retirement_code` is None only if the disk of the node's old machine is destroyed. `finish_move` is the
    caller's last step under the lock, and `report_move` follows without it. Until that has returned, a
    repeated call runs both again. A new serial exceeds the result of `fetch_highest_serial`.
    """
    chain = RosterEditor(config_file).read_archived_chain()
    mirror = chain.enrolment.mirror
    roster_urls = [*(witness.url for witness in chain.roster.witnesses), *(mirror.urls if mirror else ())]
    with hold_lock(config_file.parent / "lock"):
        # 1. Check the request, and that the old copy cannot run.
        organisation = RosterEditor(config_file).organisation
        old = find_node(organisation.layout, name)
        if old.role == "accumulator":
            raise InputError(
                "an accumulator has no data to move; run `site add-accumulator` with its new address"
            )
        if old.role == "ingest-node":
            raise InputError(
                "an ingest node has no data to move; run `vendor add-ingest` with the new address, and then "
                f"`vendor remove-ingest {old.name}`"
            )
        layout = _replace_address(organisation.layout, old.address, address)
        new = find_node(layout, name)
        old_tls = load_config(organisation.get_config_file(old), NodeFilesConfig).tls
        direct_sites = []
        if isinstance(layout, VendorLayout):
            direct_sites = list_direct_sites(config_file, old)
        if direct_sites and address != old.address and not allows_direct_sites:
            raise RefusedError(
                f"{len(direct_sites)} sites, including {direct_sites[0]}, have no public URL for {old.name} "
                f"and keep its old address; forward {old.address.format_socket(0)} to "
                f"{address.format_socket(0)} with DNS or a TCP proxy, and pass --allow-direct-sites"
            )
        is_built_in = certificates.is_issued_by(organisation.authority, old_tls.certificate_file)
        move_file = organisation.log_directory / f"unfinished-move-{old.directory_name}.json"
        move = (
            read_json_file(move_file, _UnfinishedMove)
            if move_file.exists()
            else _UnfinishedMove(old_address=old.address)
        )
        if retirement_code is None and address == old.address and not move_file.exists():
            _refuse_repeated_move(organisation, old, old_tls)
        if retirement_code is None or (retirement_code, address) != (move.retirement_code, old.address):
            check_retirement(old, old_tls, retirement_code)

        # 2. Write the configurations, and then the layout. After a crash, the same call repeats the edits.
        editor, serial = ConfigEditor(), _read_serial(old_tls)
        # A witness's peers may hold the minimum serial of a move that a restore has undone.
        if retirement_code is None or new.role == "witness":
            serial = max(serial, fetch_highest_serial(organisation, old))
            serial = organisation.allocate_serial(new.directory_name, serial)
        if retirement_code is None:
            _edit_minimum_serials(editor, organisation, new, serial)
        _edit_own_config(editor, organisation, old, new, is_built_in=is_built_in)
        _edit_node_configs(editor, organisation, old, new)
        if isinstance(layout, VendorLayout):
            operator = editor.open_document(config_file, OperatorConfig)
            _edit_client_config(operator, old, new)
            if not direct_sites:
                replace_items(operator.get("other_witness_urls", []), {old.address.url: new.url})
        else:
            _edit_site_clients(config_file, editor, old, new)
        names = (str(path.relative_to(organisation.directory)) for path in editor.list_changed_files())
        move = replace(move, changed_files=(*move.changed_files, *names), retirement_code=retirement_code)
        write_json_file(move_file, move)
        changed_files = [organisation.directory / name for name in move.changed_files]
        if isinstance(layout, VendorLayout):
            changed_files += write_vendor_layout(config_file, layout, editor)
        else:
            editor.write_changes()
            _write_site_layout(organisation.directory, layout, new)
        if retirement_code is None and new.role == "witness":
            add_destroyed_code(organisation.get_witness_key_file(new), compute_retirement_code(old_tls))

        # 3. The new TLS key is last, because it invalidates `retirement_code`.
        if is_built_in:
            _issue_certificate(organisation, new, old_tls, serial, keeps_old_hosts=bool(direct_sites))
        finish_move()
    result = MoveResult(
        node=new.name,
        old_address=move.old_address.format_socket(0),
        address=address.format_socket(0),
        directory=organisation.directory / new.directory_name,
        changed_files=[
            path for path in dict.fromkeys(changed_files) if path != organisation.get_config_file(new)
        ],
        needs_balancer_reload=new.public_url is not None,
        needs_ingest_routes=bool(
            new.group and isinstance(layout, VendorLayout) and layout.list_ingest_nodes()
        ),
        needs_roster_update=address != move.old_address and move.old_address.url in roster_urls,
        direct_sites=direct_sites if address != move.old_address else [],
        needs_certificate=not is_built_in,
        needed_serial=serial if serial and not is_built_in else None,
        needs_serial_update=retirement_code is None and new in layout.list_replicas(),
    )
    report_move(result)
    move_file.unlink(missing_ok=True)
    return result


def _read_serial(tls: TlsConfig) -> int:
    identity = certificates.read_identity(tls.certificate_file)
    return identity.serial if identity else 0


def _edit_minimum_serials(
    editor: ConfigEditor, organisation: Organisation, new: NodeLayout, serial: int
) -> None:
    """Revoke every copy of `new` whose certificate has a serial below `serial`."""
    if new.role == "witness":
        editor.open_document(organisation.get_config_file(new), WitnessConfig)["minimum_serial"] = serial
        return
    members = [node for node in organisation.layout.list_nodes() if node.group == new.group]
    for path in filter(Path.exists, map(organisation.get_config_file, members)):
        document = editor.open_document(path, _CONFIG_TYPES[new.role])
        document.setdefault("peer_serials", [0] * len(members))
        document["peer_serials"][new.member_id] = serial


def _refuse_repeated_move(organisation: Organisation, node: NodeLayout, tls: TlsConfig) -> None:
    """Raise if a finished move issued the certificate of `node`. A repeat would revoke the new copy."""
    config = load_config(organisation.get_config_file(node), _CONFIG_TYPES[node.role])
    serials = config.peer_serials if isinstance(config, ReplicaConfig) else None
    if serials and serials[node.member_id] >= max(_read_serial(tls), 1):
        raise RefusedError(
            f"{node.name} was already moved with --disk-destroyed, and has the address "
            f"{node.address.format_socket(0)}; copy its directory there, and node.toml to each peer, and "
            "run `egressgate node update-roster` if that move named it. To revoke its present copy too, move "
            "it to another host or port"
        )


def find_node(layout: SiteLayout | VendorLayout, name: str) -> NodeLayout:
    for node in layout.list_nodes():
        if name in (node.name, node.directory_name):
            return node
    raise NotFoundError(f"{layout.name} has no node named {name!r}; use the name of the node's directory")


def _replace_address(
    layout: SiteLayout | VendorLayout, old: Address, new: Address
) -> SiteLayout | VendorLayout:
    def replace_in_group(addresses: tuple[Address, ...]) -> tuple[Address, ...]:
        return tuple(new if address == old else address for address in addresses)

    if isinstance(layout, SiteLayout):
        witness = new if layout.witness == old else layout.witness
        return replace(layout, replicas=replace_in_group(layout.replicas), witness=witness)
    return replace(
        layout,
        witness_groups=tuple(map(replace_in_group, layout.witness_groups)),
        shards=tuple(map(replace_in_group, layout.shards)),
        model_log=replace_in_group(layout.model_log),
    )


def _edit_own_config(
    editor: ConfigEditor, organisation: Organisation, old: NodeLayout, new: NodeLayout, *, is_built_in: bool
) -> None:
    """Change the host and the port of each listening address, where they came from the old address."""
    document = editor.open_document(organisation.get_config_file(new), _CONFIG_TYPES[new.role])
    settings = organisation.layout.settings
    for key, port_offset, shared_host in (
        ("listen", 0, settings.listen_host),
        ("peer_listen", 1, settings.listen_host),
        ("metrics_listen", 2, settings.metrics_host),
    ):
        if key in document:
            host, port = parse_address(document[key])
            host = new.address.host if host == old.address.host.lower() != shared_host else host
            port = new.address.port + port_offset if port == old.address.port + port_offset else port
            document[key] = format_address(host, port)
    if is_built_in:
        document["tls"]["certificate_file"] = f"tls/{certificates.CERTIFICATE_FILE_NAME}"
        document["tls"]["key_file"] = f"tls/{certificates.KEY_FILE_NAME}"


def _edit_node_configs(
    editor: ConfigEditor, organisation: Organisation, old: NodeLayout, new: NodeLayout
) -> None:
    for node in organisation.layout.list_nodes():
        # The other roles have no peers. `_edit_site_clients` edits an accumulator's `gate_urls`.
        if node.role not in _CONFIG_TYPES or not (path := organisation.get_config_file(node)).exists():
            continue
        document = editor.open_document(path, _CONFIG_TYPES[node.role])
        if new.group is not None and node.group == new.group:
            document["peer_addresses"][new.member_id] = new.address.format_socket(1)
        replace_items(document.get("peer_urls", []), {old.address.url: new.url})
        _edit_direct_hosts(document, old, new)


def _edit_client_config(document: dict[str, Any], old: NodeLayout, new: NodeLayout) -> None:
    url_lists = [shard["urls"] for shard in document.get("shards", []) if shard["shard"] == new.group]
    if new.role in ("gate", "model-log"):
        url_lists.append(document["gate_urls" if new.role == "gate" else "model_log_urls"])
    for urls in url_lists:
        replace_items(urls, {old.address.url: new.address.url})
    _edit_direct_hosts(document, old, new)


def _edit_direct_hosts(document: dict[str, Any], old: NodeLayout, new: NodeLayout) -> None:
    """A witness or a shard replica that was reached without the proxy still is."""
    outbound = document.get("outbound", {})
    direct_hosts = map(str.lower, outbound.get("direct_hosts", []))
    if new.role in ("witness", "shard") and old.address.host.lower() in direct_hosts:
        add_item(outbound, "direct_hosts", str(urlsplit(new.url).hostname))


def _edit_site_clients(config_file: Path, editor: ConfigEditor, old: NodeLayout, new: NodeLayout) -> None:
    directory = config_file.parent
    for path, config_type in (
        (config_file, OwnerConfig),
        (directory / site.RELEASER_CONFIG_FILE_NAME, ReleaserConfig),
        (directory / site.AUDITOR_CONFIG_FILE_NAME, AuditorConfig),
        (directory / "accumulator" / NODE_CONFIG_FILE_NAME, AccumulatorConfig),
    ):
        if path.exists():
            _edit_client_config(editor.open_document(path, config_type), old, new)


def _write_site_layout(directory: Path, layout: SiteLayout, new: NodeLayout) -> None:
    record = replace(site.load_site_record(directory), layout=layout)
    if record.witness is not None and new.role == "witness":
        record = replace(record, witness=replace(record.witness, url=new.url))
    write_json_file(directory / site.SITE_FILE_NAME, record)


def _issue_certificate(
    organisation: Organisation, node: NodeLayout, old_tls: TlsConfig, serial: int, *, keeps_old_hosts: bool
) -> None:
    # With a DNS name among the old hosts, the load balancer no longer matches the common name.
    other_hosts = (
        [*certificates.read_host_names(old_tls.certificate_file), node.name] if keeps_old_hosts else []
    )
    get_retired_key_file(organisation.get_tls_config(node.directory_name)).unlink(missing_ok=True)
    organisation.issue_node_certificate(node, serial, other_hosts)
