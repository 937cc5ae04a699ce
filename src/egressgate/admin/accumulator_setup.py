"""Adds an accumulator to a site, or brings its files up to date."""

import dataclasses
import secrets
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from egressgate.admin.config_editor import ConfigEditor
from egressgate.authorization.replica_serials import get_serials_file
from egressgate.errors import InputError
from egressgate.owner.files import hold_lock, write_json_file
from egressgate.provision import site as site_files
from egressgate.provision.layout import Address, NodeLayout
from egressgate.provision.organisation import Organisation, ensure_key_file
from egressgate.releaser.accumulator.config import (
    TRAINER_ROLE,
    UNIT_HASH_KEY_SIZE_BYTES,
    AccumulatorConfig,
    TrainerConfig,
)
from egressgate.releaser.config import ReleaserConfig
from egressgate.releaser.stores.locations import check_location, has_url_component, is_url, resolve_location
from egressgate.releaser.stores.table_paths import normalize_table_name
from egressgate.storage.files import read_bounded_file, read_optional_file, write_file
from egressgate.transport import certificates
from egressgate.transport.config import load_config, write_config
from egressgate.transport.interfaces import PeerIdentity

DEFAULT_SUMMED_TABLES = ("gradients",)


class AccumulatorSetup(msgspec.Struct, frozen=True, kw_only=True):
    node: str
    url: str
    tables: tuple[str, ...]
    node_config: Path
    trainer_config: Path
    releaser_config: Path


def add_accumulator(
    owner_config_file: Path, address: Address, location: str, table_names: Sequence[str] = ()
) -> AccumulatorSetup:
    """A repeated call copies releaser.toml's settings again. Without `table_names`, it keeps the tables."""
    directory = owner_config_file.parent
    releaser_file = directory / site_files.RELEASER_CONFIG_FILE_NAME
    site_files.load_site(owner_config_file)  # It names the cause if this is not a site's directory.
    with hold_lock(directory / "lock"):
        # 1. Check every input. Nothing is written before this ends.
        record, releaser = site_files.load_site_record(directory), load_config(releaser_file, ReleaserConfig)
        releaser.get_read_options()
        layout = replace(record.layout, accumulator=address)
        site = dataclasses.replace(site_files.load_site(owner_config_file), layout=layout)
        [node] = layout.list_accumulators()
        tables = tuple(dict.fromkeys(map(normalize_table_name, table_names)))
        tables = tables or releaser.summed_tables or DEFAULT_SUMMED_TABLES
        location_fields = _parse_location(location)

        # 2. Write the keys and the new configurations. After a crash, the same call completes them.
        _issue_certificates(site, node)
        key_file = site.get_key_directory(node) / "accumulator.key"
        accumulator_key = ensure_key_file(key_file, f"{layout.name}/accumulator")
        editor, trainer_file = ConfigEditor(), directory / site_files.TRAINER_CONFIG_FILE_NAME
        _write_node_config(
            editor, site, node, releaser, key_file, {"summed_tables": tables, **location_fields}
        )
        if not trainer_file.exists():
            write_config(
                trainer_file, TrainerConfig(accumulator_url=node.url, tls=site.get_tls_config(TRAINER_ROLE))
            )
        editor.open_document(trainer_file, TrainerConfig)["accumulator_url"] = node.url

        # 3. Only now does the releaser expect summed parts.
        document = editor.open_document(releaser_file, ReleaserConfig)
        document.update(summed_tables=list(tables), accumulator_key=accumulator_key)
        document.setdefault("unit_matching", "normalized")
        editor.write_changes()
        write_json_file(directory / site_files.SITE_FILE_NAME, replace(record, layout=layout))
    return AccumulatorSetup(
        node=node.name,
        url=node.url,
        tables=tables,
        node_config=site.get_config_file(node),
        trainer_config=trainer_file,
        releaser_config=releaser_file,
    )


def _parse_location(location: str) -> dict[str, Any]:
    check_location(location)
    if not is_url(location):
        if has_url_component(location):  # The message omits it, because it may hold a password.
            raise InputError("--directory is a local path that contains a URL; pass the URL itself")
        if (path := Path(location).absolute()).is_file():
            raise InputError(f"--directory {path} is a file; name the directory that holds the days")
        return {"directory": path, "uri": None}
    resolve_location(location)
    return {"directory": None, "uri": location}


def _issue_certificates(site: Organisation, node: NodeLayout) -> None:
    certificate_file = site.get_tls_config(node.directory_name).certificate_file
    if not certificate_file.exists() or node.address.host not in certificates.read_host_names(
        certificate_file
    ):
        site.issue_node_certificate(node)
    if not site.get_tls_config(TRAINER_ROLE).certificate_file.exists():
        site.issue_certificate(TRAINER_ROLE, PeerIdentity(TRAINER_ROLE, TRAINER_ROLE))
    if serials := read_optional_file(site.serials_file):
        write_file(get_serials_file(site.get_tls_config(node.directory_name)), serials)


def _copy_unit_hash_key(site: Organisation, node: NodeLayout) -> Path:
    """The owner keeps a copy, with which it can tell whether a unit is in a summed part."""
    owner_file = site.directory / site_files.UNIT_HASH_KEY_FILE
    node_file = site.get_key_directory(node) / owner_file.name
    key = read_optional_file(node_file) or read_optional_file(owner_file)
    key = key or f"{secrets.token_hex(UNIT_HASH_KEY_SIZE_BYTES)}\n".encode()
    for path in (owner_file, node_file):
        write_file(path, key, is_secret=True)
    return node_file


def _write_node_config(
    editor: ConfigEditor,
    site: Organisation,
    node: NodeLayout,
    releaser: ReleaserConfig,
    key_file: Path,
    fields: dict[str, Any],
) -> None:
    """Keep the operator's other values. The copied paths stay absolute, because the directory is moved."""
    config_file, settings = site.get_config_file(node), site.layout.settings
    trust_file = config_file.with_name(site_files.TRUST_FILE_NAME)
    write_file(trust_file, read_bounded_file(releaser.trust_file, "trust file"))
    unit_hash_key_file = _copy_unit_hash_key(site, node)
    fields = fields | {
        "listen": node.address.format_socket(0, settings.listen_host),
        "metrics_listen": node.address.format_socket(2, settings.metrics_host),
        "gate_urls": releaser.gate_urls,
        "unit_matching": releaser.unit_matching or "normalized",
        "unit_type": releaser.unit_type,
        "unit_pattern": releaser.unit_pattern,
        "unit_register": releaser.unit_register,
    }
    if not config_file.exists():
        config = AccumulatorConfig(
            name=node.name,
            site=releaser.site,
            tls=site.get_tls_config(node.directory_name),
            trust_file=trust_file,
            key_file=key_file,
            unit_hash_key_file=unit_hash_key_file,
            **fields,
        )
        write_config(config_file, config)
    document = editor.open_document(config_file, AccumulatorConfig)
    for key, value in fields.items():
        if value is None:
            document.pop(key, None)
        else:
            document[key] = msgspec.to_builtins(value, enc_hook=str)
