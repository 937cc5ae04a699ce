"""`egressgate vendor`."""

import os
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import typer

from egressgate.admin import renewal, roster_confirmation, site_removal, vendor_proposals, vendor_witnesses
from egressgate.admin.public_url import set_public_url
from egressgate.admin.replacement import describe_needed_certificate, is_authority_external
from egressgate.admin.vendor_authority import AuthorityEditor, OverlapChange
from egressgate.admin.vendor_key import rotate_vendor_key
from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.registry_repair import RegistryRepair
from egressgate.cli import node_options as options
from egressgate.cli import vendor_ingest
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    TimeoutOption,
    create_app,
    format_example,
    format_table,
    print_progress,
    print_result,
)
from egressgate.cli.node import describe_steps
from egressgate.cli.option_groups import expand_option_groups
from egressgate.errors import InputError
from egressgate.ledger.site_removal import SiteRemoval
from egressgate.owner.files import read_json_file
from egressgate.owner.token_key import load_token_key
from egressgate.provision import vendor
from egressgate.provision.balancer import BALANCER_NAME, RELOAD_STEP
from egressgate.provision.enrolment import EnrolmentRequest
from egressgate.provision.ingest import ROUTES_STEP
from egressgate.provision.layout import Address, NodeLayout, VendorLayout, repeat_groups
from egressgate.provision.organisation import Organisation
from egressgate.storage.files import create_directory, open_output_file
from egressgate.transport.certificates import is_issued_by
from egressgate.transport.config import load_config
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

app = create_app(
    "Set up the vendor's services and enrol sites. A node at HOST:PORT also uses the next 2 ports."
)
app.add_typer(vendor_ingest.app)

_CONFIG = "--config vendor/operator.toml"
_ADDRESSES = "HOST:PORT,..."

ResumeOption = Annotated[
    bool, typer.Option("--resume", help="Finish the interrupted change, instead of making a new one.")
]


@app.command(
    "init",
    epilog=format_example(
        "egressgate vendor init --dir vendor --name vendor.example \\",
        "  --witnesses w0:7400,w1:7400,w2:7400,w3:7400,w4:7400,w5:7400 \\",
        "  --shard a0:7410,a1:7410,a2:7410 --model-log m0:7420,m1:7420,m2:7420",
    ),
)
@expand_option_groups
def initialize_vendor(
    directory: options.DirectoryOption,
    name: Annotated[str, typer.Option(help="The first part of every log's origin.")],
    witness_groups: Annotated[
        list[str],
        typer.Option(
            "--witnesses", metavar=_ADDRESSES, help="4 to 7: 6 in three zones. Repeat for more groups."
        ),
    ],
    shards: Annotated[
        list[str], typer.Option("--shard", metavar=_ADDRESSES, help="3 or 5; repeat for more shards.")
    ],
    model_log: Annotated[list[str], typer.Option("--model-log", metavar=_ADDRESSES, help="3 or 5.")],
    process_count: Annotated[
        int,
        typer.Option(
            "--processes",
            min=1,
            max=64,
            help="Run this many shards, or witness groups, on each list's machines. Each uses one core.",
        ),
    ] = 1,
    vendor_key_file: Annotated[
        Path | None, typer.Option("--vendor-key", metavar="FILE.pkcs11", help="Enrol with a key in a token.")
    ] = None,
    owner_key_file: Annotated[
        Path | None, typer.Option("--owner-key", metavar="FILE.pkcs11", help="The model log's, in a token.")
    ] = None,
    public_url: Annotated[
        str | None, typer.Option(metavar="URL", help="Sites reach every node at a path under this URL.")
    ] = None,
    payload_uri: Annotated[
        str | None,
        typer.Option(metavar="URI", help="An object store for payloads. [default: the shards' disks]"),
    ] = None,
    *,
    node_options: options.NodeOptions,
    is_json: JsonOption = False,
) -> None:
    """Create the vendor's keys, a directory for each of its nodes, and operator.toml."""
    layout = VendorLayout(
        name=name,
        witness_groups=repeat_groups(
            [options.parse_addresses([group]) for group in witness_groups], process_count
        ),
        shards=repeat_groups([options.parse_addresses([shard]) for shard in shards], process_count),
        model_log=options.parse_addresses(model_log),
        settings=node_options.build_settings(),
        public_url=public_url and public_url.removesuffix("/"),
    )
    vendor_key = vendor.initialize_vendor(
        directory,
        layout,
        enrolment_token_key=load_token_key(vendor_key_file) if vendor_key_file else None,
        owner_token_key=load_token_key(owner_key_file) if owner_key_file else None,
        payload_uri=payload_uri,
    ).vendor_key
    nodes = {node.name: directory / node.directory_name for node in layout.list_nodes()}
    text = f"Created {len(nodes)} node directories in {directory}.\nPublish the vendor key: {vendor_key}"
    if public_url is not None:
        text += f"\nServe {layout.public_url} with nginx or HAProxy from {directory / BALANCER_NAME}."
    print_result({"vendor_key": vendor_key, "nodes": nodes}, text, is_json)


@app.command(
    "enrol", epilog=format_example(f"egressgate vendor enrol request.json --output response.txt {_CONFIG}")
)
def enrol_site(
    request_file: Annotated[Path, typer.Argument(metavar="REQUEST")],
    output_file: Annotated[Path, typer.Option("--output", metavar="FILE", help="The response for the site.")],
    config: ConfigOption,
    shard: Annotated[
        str | None, typer.Option(help="[default: the reachable shard with the fewest sites]")
    ] = None,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Assign a site its slot, shard and witnesses. The same request always gets the same slot and shard.

    It first checks the registry against the model log and the shards, and exits with 75 without them.
    It prefers the witness groups in which a quorum replies.
    """
    request = read_json_file(request_file, EnrolmentRequest)
    response, repair = vendor.enrol_site(config, request, shard, timeout_seconds)
    for line in _describe_repair(repair):
        print_progress(f"warning: {line}")
    create_directory(output_file.parent)
    with open_output_file(output_file, keeps_permissions=True) as file:
        file.write(response.encode())
    text = f"Enrolled {request.site} with the owner key {request.owner_key}.\nSend {output_file} to the site."
    print_result(
        {"site": request.site, "owner_key": request.owner_key, "response": output_file}, text, is_json
    )


@app.command("remove-site", epilog=format_example(f"egressgate vendor remove-site acme --erase {_CONFIG}"))
def remove_site(
    site: Annotated[str, typer.Argument(metavar="SITE")],
    config: ConfigOption,
    erases_payloads: Annotated[
        bool, typer.Option("--erase", help="Also delete its payloads from every shard.")
    ] = False,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Do not ask at a terminal.")] = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Stop merging a site's releases, and refuse its pulls of later versions. This cannot be undone.

    Its audits still work, and its owner can still withdraw, erase and revoke.
    """

    def confirm_removal(removal: SiteRemoval) -> None:
        if is_confirmed or not (os.isatty(0) and os.isatty(2)):
            return
        print_progress(
            f"No further release of {site} will be merged. It may pull {removal.describe_pulls()}."
        )
        if removal.erases_payloads:
            print_progress("Its payloads will be deleted, so no version that used them can be recomputed.")
        print_progress(f"This cannot be undone. Type yes to remove {site}:")
        if sys.stdin.readline().strip().lower() not in ("y", "yes"):
            raise InputError("nothing was changed, because the removal was not confirmed")

    result = site_removal.remove_site(
        config, site, timeout_seconds, erases_payloads=erases_payloads, confirm_removal=confirm_removal
    )
    print_result(result, "\n".join(_describe_removal(result)), is_json)


def _describe_removal(result: site_removal.RemovalResult) -> Iterator[str]:
    pulls = SiteRemoval(result.last_version).describe_pulls()
    yield f"Removed {result.site}. Merges exclude its unmerged releases, and it may pull {pulls}."
    is_legacy, shards = result.log_format in (1, 2), ", ".join(result.shards)
    if not shards:
        yield "No shard has an entry of it."
    elif result.is_erased:
        yield f"Erased its payloads from {shards}."
    else:
        yield f"Its payloads stay on {shards}; --erase deletes them."
        if is_legacy:
            yield f"Its log has format {result.log_format}, so its shard also stores new ones."
    yield "Copy each shard's tls/revocations.json to its machine, so that no restore undoes this."


@app.command(
    "confirm-rosters", epilog=format_example(f"egressgate vendor confirm-rosters rosters.json {_CONFIG}")
)
def confirm_rosters(
    chain_file: Annotated[Path, typer.Argument(metavar="FILE", help="The owner's archive/rosters.json.")],
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Accept a site's rosters after it has lost every witness and gate key that its shard knows.

    A thief of the owner's key can write such a file too, so first check that it is from the site.
    """
    result = roster_confirmation.confirm_rosters(config, chain_file, timeout_seconds)
    print_result(result, f"{result.shard} has roster {result.epoch} of {result.site}.", is_json)


@app.command("rebuild-registry", epilog=format_example(f"egressgate vendor rebuild-registry {_CONFIG}"))
def rebuild_registry(
    config: ConfigOption,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Restore the enrolments that the registry lacks, from the shards and the model log.

    It also sets aside an enrolment whose slot is another site's, and gives every shard the plan proposal.
    """
    repair = vendor.repair_registry(config, timeout_seconds)
    print_result(
        repair, "\n".join(_describe_repair(repair)) or "The registry agrees with the services.", is_json
    )


def _describe_repair(repair: RegistryRepair) -> list[str]:
    findings = (
        ("Restored to the registry, which the machine that merges needs too", repair.restored_sites),
        ("The registry now has their new shard or URLs", repair.moved_sites),
        ("Another site has their slot, so they must enrol again from `site init`", repair.rejected_sites),
        ("No shard mirrors them; rebuild the registry once they have delivered", repair.unrecovered_sites),
        ("They lack the plan proposal; rebuild the registry once they run", repair.shards_without_proposal),
    )
    return [f"{description}: {', '.join(sites)}" for description, sites in findings if sites]


@app.command(
    "add-shard", epilog=format_example(f"egressgate vendor add-shard b0:7410,b1:7410,b2:7410 {_CONFIG}")
)
def add_shard(
    addresses: Annotated[list[str], typer.Argument(metavar=_ADDRESSES)],
    config: ConfigOption,
    is_json: JsonOption = False,
) -> None:
    """Create the node directories of one more shard, for new sites and for `vendor propose`."""

    def update_witnesses(organisation: Organisation, shard: str) -> None:
        for path in vendor_witnesses.add_direct_shard_hosts(organisation, shard):
            print_progress(f"{path} has new direct_hosts. Copy it to its node, and restart that node.")

    mirror = vendor.add_shard(config, options.parse_addresses(addresses), update_witnesses)
    text = (
        f"Created {config.parent / mirror.shard}-*.\n"
        f"Start them before the next merge, and copy {config} to the machine that merges."
    )
    nodes = vendor.load_vendor_record(config.parent).layout.list_nodes()
    _report_needed_certificates(config, [node for node in nodes if node.group == mirror.shard])
    print_result(mirror, text + _describe_balancer_reload(config), is_json)


def _report_needed_certificates(config: Path, nodes: list[NodeLayout]) -> None:
    organisation = Organisation(config.parent, vendor.load_vendor_record(config.parent).layout)
    if is_authority_external(organisation, load_config(config, OperatorConfig).tls):
        for node in nodes:
            print_progress(describe_needed_certificate(organisation, node, serial=0))


def _describe_balancer_reload(config: Path) -> str:
    if (layout := vendor.load_vendor_record(config.parent).layout).public_url is None:
        return ""
    return f"\n{RELOAD_STEP}" + (f"\n{ROUTES_STEP}" if layout.list_ingest_nodes() else "")


@app.command(
    "add-witness-group",
    epilog=format_example(f"egressgate vendor add-witness-group x0:7400,x1:7400,x2:7400,x3:7400 {_CONFIG}"),
)
def add_witness_group(
    addresses: Annotated[list[str], typer.Argument(metavar=_ADDRESSES)],
    config: ConfigOption,
    is_json: JsonOption = False,
) -> None:
    """Create the node directories of one more witness group, for new sites and for `vendor propose`."""
    index, nodes = vendor_witnesses.add_witness_group(config, options.parse_addresses(addresses))
    directories = {node.name: config.parent / node.directory_name for node in nodes}
    text = (
        f"Created witness group {index}: {', '.join(directories)} in {config.parent}.\n"
        f"Start them before the next enrolment, and copy {config} to the machine that merges."
    )
    text += _describe_balancer_reload(config)
    _report_needed_certificates(config, nodes)
    print_result({"witness_group": index, "nodes": directories}, text, is_json)


@app.command(
    "replace-witness", epilog=format_example(f"egressgate vendor replace-witness witness-2 w4:7400 {_CONFIG}")
)
def replace_witness(
    name: Annotated[str, typer.Argument(metavar="WITNESS", help="The name of its directory.")],
    address: Annotated[str, typer.Argument(metavar="HOST:PORT")],
    config: ConfigOption,
    is_json: JsonOption = False,
) -> None:
    """Create a witness with a new key in place of a lost one. It prints the remaining steps."""
    result = vendor_witnesses.replace_witness(config, name, Address.parse_text(address))
    text = f"{describe_steps(result, keeps_data=False)}\nThen run `egressgate vendor propose`."
    print_result(result, text, is_json)


@app.command(
    "propose", epilog=format_example(f"egressgate vendor propose --site acme --shard shard-1 {_CONFIG}")
)
def propose_services(
    config: ConfigOption,
    sites: Annotated[
        list[str] | None, typer.Option("--site", help="Repeat for more sites. [default: every site]")
    ] = None,
    shard: Annotated[str | None, typer.Option(help="Move the sites to this shard.")] = None,
    witness_group: Annotated[int | None, typer.Option(help="Move the sites to this group, from 0.")] = None,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Propose the present witness keys and URLs to sites, or another shard or witness group.

    Nothing changes until a site's owner accepts. `fleet proposals` shows who has.
    """
    result = vendor_proposals.propose_services(
        config, set(sites or ()), shard, witness_group, timeout_seconds
    )
    if result.skipped_sites:
        print_progress(
            f"warning: no shard showed the roster of {', '.join(result.skipped_sites)}; "
            "propose again after their first delivery"
        )
    for site, reason in result.refused_sites.items():
        print_progress(
            f"warning: nothing was proposed to {site}, whose witnesses this directory lacks: {reason}"
        )
    table = format_table(("SITE", "PENDING PROPOSAL"), list(result.pending_sites.items()))
    print_result(result, table if result.pending_sites else "No roster needs a change.", is_json)


@app.command(
    "write-balancer",
    epilog=format_example(
        f"egressgate vendor write-balancer --public-url https://gate.vendor.example {_CONFIG}"
    ),
)
def write_balancer(
    config: ConfigOption,
    public_url: Annotated[
        str | None, typer.Option(metavar="URL", help="Adopt this URL, for sites that enrol from now on.")
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """Write the load balancer's certificate and its nginx and HAProxy files, and list its routes."""
    layout = set_public_url(config, public_url and public_url.removesuffix("/"))
    routes = {node.url: node.address.url for node in layout.list_nodes() if node.public_url}
    directory, organisation = config.parent / BALANCER_NAME, Organisation(config.parent, layout)
    tls = organisation.get_tls_config(BALANCER_NAME)
    is_external = is_authority_external(organisation, load_config(config, OperatorConfig).tls)
    if is_external and is_issued_by(organisation.authority, tls.certificate_file):
        print_progress(
            f"Before you start the balancer, replace the key and the certificate in {tls.key_file.parent} "
            f"with ones from your own authority: OU={BALANCER_NAME}, CN={BALANCER_NAME}, serialNumber=0, "
            f"for the host of {layout.public_url}. {tls.ca_file} must list that authority."
        )
    text = f"{format_table(('PUBLIC URL', 'NODE'), list(routes.items()))}\nWrote {directory}."
    print_result({"directory": directory, "routes": routes}, text, is_json)


@app.command("renew-certificates", epilog=format_example(f"egressgate vendor renew-certificates {_CONFIG}"))
def renew_certificates(
    config: ConfigOption,
    has_new_authority: Annotated[
        bool, typer.Option("--new-authority", help="Replace the authority and all TLS keys, with an overlap.")
    ] = False,
    is_resume: ResumeOption = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Extend the TLS certificate of every node and of the operator by a year from now."""
    if has_new_authority:
        result = AuthorityEditor(config, timeout_seconds).replace_authority(is_resume=is_resume)
        text = (
            f"The authority {result.authority_sha256} is proposed to every site. Publish that digest.\n"
            "Copy each tls directory and outbound-ca.pem to its machine, and send SIGHUP to each node.\n"
            "Then run `egressgate vendor distrust-authority`."
        )
        print_result(result, text, is_json)
        return
    if is_resume:
        raise InputError("--resume needs --new-authority")
    layout, tls = vendor.load_vendor_record(config.parent).layout, load_config(config, OperatorConfig).tls
    files = renewal.renew_certificates(Organisation(config.parent, layout, administrator_tls=tls))
    print_result({"certificate_files": files}, options.describe_renewal(files), is_json)


@app.command("distrust-authority", epilog=format_example(f"egressgate vendor distrust-authority {_CONFIG}"))
def distrust_authority(config: ConfigOption, is_json: JsonOption = False) -> None:
    """Make the vendor's nodes refuse the certificates of the former authority. Sites are unaffected."""
    _print_overlap_change(AuthorityEditor(config, DEFAULT_TIMEOUT_SECONDS).distrust_predecessors(), is_json)


@app.command("end-overlap", epilog=format_example(f"egressgate vendor end-overlap {_CONFIG}"))
def end_overlap(
    config: ConfigOption,
    cuts_off_sites: Annotated[
        bool, typer.Option("--cut-off-sites", help="Although some sites have not accepted the new authority.")
    ] = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Stop serving sites that trust only the former authority. It names any, and exits with 3."""
    editor = AuthorityEditor(config, timeout_seconds)
    _print_overlap_change(editor.end_overlap(cuts_off_sites=cuts_off_sites), is_json)


def _print_overlap_change(change: OverlapChange, is_json: bool) -> None:
    if change.unchecked_urls:
        print_progress(
            f"warning: these did not answer, and need their files too: {', '.join(change.unchecked_urls)}"
        )
    if change.cut_off_sites:
        print_progress(f"warning: these sites need authority/ca.pem: {', '.join(change.cut_off_sites)}")
    text = options.describe_renewal(change.changed_files) if change.changed_files else "No file has changed."
    print_result(change, text, is_json)


@app.command("rotate-key", epilog=format_example(f"egressgate vendor rotate-key {_CONFIG}"))
def rotate_key(
    config: ConfigOption,
    key_file: Annotated[
        Path | None, typer.Option("--new-key", metavar="FILE.pkcs11", help="A key in a token.")
    ] = None,
    drops_unregistered: Annotated[
        bool, typer.Option("--drop-unregistered", help="Stop serving the sites that the registry lacks.")
    ] = False,
    is_resume: ResumeOption = False,
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Replace the vendor key, and propose the new one to every site. The old one enrols no further site."""
    token_key = load_token_key(key_file) if key_file else None
    result = rotate_vendor_key(
        config, token_key, timeout_seconds, is_resume=is_resume, drops_unregistered=drops_unregistered
    )
    text = (
        f"Publish the vendor key: {result.vendor_key}\n"
        f"Copy each witness's tls/revocations.json to its machine, and {config} to the machine that merges.\n"
        "If a plan is proposed, run `egressgate plan propose` again."
    )
    print_result(result, text, is_json)
