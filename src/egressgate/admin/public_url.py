"""Changes to the URLs that the vendor gives to sites."""

import functools
from pathlib import Path

from msgspec.structs import replace

from egressgate.admin.config_editor import ConfigEditor, add_item
from egressgate.admin.retirement import NodeFilesConfig
from egressgate.admin.site_services import fetch_site_services
from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.registry import load_enrolments
from egressgate.aggregator.session import run_operation
from egressgate.errors import InputError, RefusedError
from egressgate.ledger.roster import Mirror
from egressgate.owner.files import hold_lock
from egressgate.provision.layout import NodeLayout, VendorLayout
from egressgate.provision.organisation import Organisation
from egressgate.provision.vendor import load_vendor_record, write_vendor_record
from egressgate.transport import certificates
from egressgate.transport.config import load_config
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


def set_public_url(config_file: Path, public_url: str | None) -> VendorLayout:
    """Give `public_url` to the sites that enrol from now on, and write the load balancer's directory.

    None keeps the present URL.
    """
    directory = config_file.parent
    load_vendor_record(directory)  # Names the cause if this is not the vendor's directory.
    with hold_lock(directory / "lock"):
        old_layout = load_vendor_record(directory).layout
        layout = old_layout if public_url is None else replace(old_layout, public_url=public_url)
        if layout.public_url is None:
            raise InputError(f"{layout.name} has no public URL yet; pass --public-url")
        if old_layout.public_url not in (None, layout.public_url):
            raise RefusedError(f"public_url is {old_layout.public_url}; rosters name it, so it cannot change")
        write_vendor_layout(config_file, layout, ConfigEditor())
    return layout


def write_vendor_layout(config_file: Path, layout: VendorLayout, editor: ConfigEditor) -> list[Path]:
    """Store `layout`, which has the same nodes at other URLs, and `editor`'s changes. Return those files."""
    record, operator = (
        load_vendor_record(config_file.parent),
        editor.open_document(config_file, OperatorConfig),
    )
    nodes = zip(record.layout.list_nodes(), layout.list_nodes(), strict=True)
    new_urls = {old.url: new.url for old, new in nodes if old.role == "witness" and old.url != new.url}
    # A merge asks a witness at the URL in each site's roster, and earlier sites keep the old one.
    for url in (*new_urls, *new_urls.values()):
        add_item(operator, "other_witness_urls", url)
    witness_groups = tuple(
        tuple(replace(witness, url=new_urls.get(witness.url, witness.url)) for witness in group)
        for group in record.witness_groups
    )
    changed_files = editor.write_changes()
    write_vendor_record(config_file.parent, replace(record, layout=layout, witness_groups=witness_groups))
    return changed_files


def find_unchanged_model_log_urls(directory: Path) -> tuple[str, ...] | None:
    """Return the model log's direct URLs, if the vendor's `directory` shows that no site has had others.

    A move that leaves a site with the old address adds host names to the replica's certificate. Only a
    replacement, which raises the serial, or another authority issues one without them.
    """
    try:
        record = load_vendor_record(directory)
        organisation = Organisation(directory, record.layout)
        for node in record.layout.list_replicas():
            path = load_config(organisation.get_config_file(node), NodeFilesConfig).tls.certificate_file
            if not (
                certificates.read_host_names(path) == [node.address.host]
                and certificates.read_identity(path) == PeerIdentity(node.role, node.name)
                and certificates.is_issued_by(organisation.authority, path)
            ):
                return None
    except (InputError, OSError):  # An operator's machine need not hold these files.
        return None
    urls = tuple(address.url for address in record.layout.model_log)
    return urls if record.first_model_log_urls == urls else None


def list_direct_sites(config_file: Path, node: NodeLayout) -> list[str]:
    """Return the sites that may use `node`, and that have its address instead of a public URL.

    A gate sends erasures and revocations to each former shard, at the URLs of the last roster that named it.
    """
    config = load_config(config_file, OperatorConfig)
    enrolments = load_enrolments(config.registry_directory, *config.vendor_keys).values()

    def is_direct(mirror: Mirror | None, group: str | None) -> bool:
        is_public = mirror and node.public_url and mirror.urls[0].startswith(f"{node.public_url}/")
        return mirror is not None and group in (None, mirror.shard) and not is_public

    group = node.group if node.role == "shard" else None
    sites = [each.site for each in enrolments if is_direct(each.mirror, group)]
    if node.role == "shard" and len(config.shards) > 1:
        services = run_operation(
            config_file, functools.partial(fetch_site_services, config_file, CALL_TIMEOUT_SECONDS)
        )
        for origin, enrolment in services.enrolments.items():
            # Without its rosters, any shard may be a former one.
            is_unknown = origin not in services.chains and bool(services.failures)
            if any(is_direct(each, None if is_unknown else group) for each in services.list_mirrors(origin)):
                sites.append(enrolment.site)
    return list(dict.fromkeys(sites))
