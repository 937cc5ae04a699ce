"""Changes to the URLs that the vendor gives to sites."""

from pathlib import Path

from msgspec.structs import replace

from egressgate.admin.config_editor import ConfigEditor, add_item
from egressgate.admin.retirement import NodeFilesConfig
from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.registry import load_enrolments
from egressgate.errors import InputError, RefusedError
from egressgate.owner.files import hold_lock
from egressgate.provision.layout import NodeLayout, VendorLayout
from egressgate.provision.organisation import Organisation
from egressgate.provision.vendor import load_vendor_record, write_vendor_record
from egressgate.transport import certificates
from egressgate.transport.config import load_config
from egressgate.transport.interfaces import PeerIdentity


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


def list_direct_sites(config: OperatorConfig, node: NodeLayout) -> list[str]:
    """Return the sites that may use `node`, and that were enrolled with addresses instead of a public URL."""
    return [
        enrolment.site
        for enrolment in load_enrolments(config.registry_directory, *config.vendor_keys).values()
        if (mirror := enrolment.mirror) is not None
        and (node.role != "shard" or mirror.shard == node.group)
        and not (node.public_url and mirror.urls[0].startswith(f"{node.public_url}/"))
    ]
