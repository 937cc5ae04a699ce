"""`egressgate site`."""

from pathlib import Path
from typing import Annotated

import typer

from egressgate.admin import doctor, renewal
from egressgate.cli import node_options as options
from egressgate.cli.budget_options import BudgetOptions, MaxQueryCountOption
from egressgate.cli.common import (
    ConfigOption,
    JsonOption,
    TimeoutOption,
    create_app,
    escape_text,
    format_example,
    format_table,
    print_result,
)
from egressgate.cli.option_groups import expand_option_groups
from egressgate.owner.files import read_text_file
from egressgate.owner.plan_file import read_plan_file
from egressgate.privacy.plan import DEFAULT_MAX_QUERY_COUNT
from egressgate.provision import site
from egressgate.provision.layout import Address, SiteLayout
from egressgate.provision.organisation import Organisation
from egressgate.transport.timing import DEFAULT_TIMEOUT_SECONDS

app = create_app("Set up, check and close a customer's site. A node at HOST:PORT also uses the next 2 ports.")

_CONFIG = "--config acme/owner.toml"


@app.command(
    "init",
    epilog=format_example(
        "egressgate site init --dir acme --name acme \\",
        "  --replicas g0:7400,g1:7400,g2:7400 --witness w:7400",
    ),
)
@expand_option_groups
def initialize_site(
    directory: options.DirectoryOption,
    name: Annotated[str, typer.Option(help="The site's name at the vendor.")],
    replicas: Annotated[list[str], typer.Option("--replicas", metavar="HOST:PORT,...", help="3 or 5.")],
    witness: Annotated[
        str | None,
        typer.Option(metavar="HOST:PORT", help="The site's own witness; nothing leaves without it."),
    ] = None,
    owner_key: Annotated[
        str | None,
        typer.Option(
            metavar="KEY", help="A .pkcs11 file, or an offline key as `policy create-key` prints it."
        ),
    ] = None,
    *,
    node_options: options.NodeOptions,
    is_json: JsonOption = False,
) -> None:
    """Create the site's authority, keys and certificates, and a public request for the vendor."""
    layout = SiteLayout(
        name=name,
        replicas=options.parse_addresses(replicas),
        witness=None if witness is None else Address.parse_text(witness),
        settings=node_options.build_settings(),
    )
    request, request_file = (
        site.initialize_site(directory, layout, options.parse_owner_key(owner_key)),
        directory / site.REQUEST_FILE_NAME,
    )
    text = (
        f"Send {request_file} to the vendor. It holds the site's name and the owner key {request.owner_key}"
    )
    print_result({"site": name, "owner_key": request.owner_key, "request": request_file}, text, is_json)


@app.command(
    "join",
    epilog=format_example("egressgate site join response.txt --dir acme --vendor-key KEY --plan plan.toml"),
)
@expand_option_groups
def join_site(
    response_file: Annotated[Path, typer.Argument(metavar="RESPONSE")],
    directory: options.DirectoryOption,
    vendor_key: Annotated[
        str, typer.Option(metavar="KEY", help="The vendor's published key, not taken from RESPONSE.")
    ],
    plan_file: Annotated[
        Path | None, typer.Option("--plan", metavar="FILE", help="Without a plan, nothing is released.")
    ] = None,
    *,
    budget_options: BudgetOptions,
    max_query_count: MaxQueryCountOption = DEFAULT_MAX_QUERY_COUNT,
    is_json: JsonOption = False,
) -> None:
    """Sign the site's first roster, budget and plan, and write every node's and client's configuration."""
    budget = budget_options.build_budget()
    plan = read_plan_file(plan_file, max_query_count) if plan_file else None
    chain = site.join_site(directory, read_text_file(response_file), vendor_key, budget, plan)
    nodes = {
        node.name: directory / node.directory_name
        for node in site.load_site_record(directory).layout.list_nodes()
    }
    lines = [
        f"Joined as {chain.roster.origin}. Copy each of these to its machine:",
        *map(str, nodes.values()),
    ]
    print_result({"origin": chain.roster.origin, "nodes": nodes}, "\n".join(lines), is_json)


@app.command(
    "add-accumulator",
    epilog=format_example(
        f"egressgate site add-accumulator gpu0:7410 --directory /var/lib/outcomes {_CONFIG}"
    ),
)
def add_accumulator(
    address_text: Annotated[str, typer.Argument(metavar="HOST:PORT")],
    location: Annotated[
        str, typer.Option("--directory", metavar="DIRECTORY", help="Holds the days. It may be a store's URL.")
    ],
    config: ConfigOption,
    table_names: Annotated[
        list[str] | None,
        typer.Option("--table", metavar="NAME", help="A summed table. It repeats. Default: gradients."),
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """Create accumulator/node.toml and trainer.toml, and declare the summed tables in releaser.toml.

    Run it again to move the accumulator, or after a change of the unit settings in releaser.toml.
    """
    from egressgate.admin import accumulator_setup
    from egressgate.cluster.provisioning import update_topology

    address = Address.parse_text(address_text)
    setup = accumulator_setup.add_accumulator(config, address, location, table_names or ())
    update_topology(config.parent, site.load_site_record(config.parent).layout)
    lines = [
        f"Copy {setup.node_config.parent} to {address.host}, and run `egressgate accumulator serve` there.",
        f"Copy {setup.trainer_config} and {setup.trainer_config.with_suffix('')} to each trainer's machine.",
        f"Copy {setup.releaser_config} to the releaser's machine, and restart `releaser serve`.",
        f"Summed tables: {', '.join(setup.tables)}. The releaser no longer reads their ordinary files.",
    ]
    print_result(setup, "\n".join(lines), is_json)


@app.command(
    "doctor",
    epilog=format_example(
        f"egressgate site doctor {_CONFIG}", "egressgate site doctor --config gate-0/node.toml"
    ),
)
def diagnose_site(config: ConfigOption, is_json: JsonOption = False) -> None:
    """Check certificates, disks, peers, clocks and outbound connections, and print the firewall allow-list.

    Give it owner.toml for the whole site, or a node.toml, releaser.toml or auditor.toml on the machine that
    uses it. It shows each running node's version, and exits with 1 if a check fails.
    """
    diagnosis = doctor.diagnose_config(config)
    checks = [(check.status, check.kind, check.subject, check.detail) for check in diagnosis.checks]
    default_route = f"through the proxy {diagnosis.proxy_url}" if diagnosis.proxy_url else "outbound"
    lines = [format_table(("STATUS", "CHECK", "SUBJECT", "DETAIL"), checks)]
    if diagnosis.not_checked:
        lines.append(
            "\nFiles and routes of other machines are not checked. Run `egressgate site doctor` there, with: "
            + ", ".join(diagnosis.not_checked)
        )
    for bypasses_proxy, route in ((False, default_route), (True, "directly")):
        rules = [
            (rule.source, rule.destination, rule.purpose)
            for rule in diagnosis.allow_list
            if rule.bypasses_proxy == bypasses_proxy
        ]
        if rules:
            lines.append(f"\nAllow these TCP connections {route}. Nothing needs to connect into the site.")
            lines.append(format_table(("FROM", "TO", "PURPOSE"), rules))
    print_result(diagnosis, "\n".join(lines), is_json)
    raise typer.Exit(0 if diagnosis.ok else 1)


@app.command(
    "close", epilog=format_example(f"egressgate site close --confirm acme --export final.jsonl {_CONFIG}")
)
def close_site(
    config: ConfigOption,
    site_name: Annotated[str, typer.Option("--confirm", metavar="SITE", help="The site's name.")],
    bundle_file: Annotated[
        Path, typer.Option("--export", metavar="BUNDLE", help="The final evidence, for `egressgate verify`.")
    ],
    timeout_seconds: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    is_json: JsonOption = False,
) -> None:
    """Refuse new releases for good, wait for outstanding receipts, and export the final evidence bundle.

    Releases that are not merged yet stay usable; run `policy withdraw --all` to exclude them.
    """
    from egressgate.admin import closure

    report = closure.close_site(config, site_name, bundle_file, timeout_seconds)
    verdict = "passed" if report.ok else f"did not pass ({report.state}); run `egressgate audit`"
    warnings = "".join(
        escape_text(f"warning [{item.check}] {item.detail}") + "\n" for item in report.warnings
    )
    is_lower_bound = report.violations or (report.lifetime and report.lifetime.is_lower_bound)
    count_text = f"{'at least ' if is_lower_bound else ''}{len(report.releases)}"
    text = (
        f"{site_name} is closed after {count_text} releases. The final audit {verdict}.\n"
        f"{warnings}Keep {bundle_file} and {config.parent / site.TRUST_FILE_NAME}."
    )
    print_result(report, text, is_json)
    raise typer.Exit(report.exit_code)


@app.command("renew-certificates", epilog=format_example(f"egressgate site renew-certificates {_CONFIG}"))
def renew_certificates(
    config: ConfigOption,
    has_new_authority: Annotated[
        bool, typer.Option("--new-authority", help="Replace the authority and all TLS keys, after a leak.")
    ] = False,
    is_json: JsonOption = False,
) -> None:
    """Extend the TLS certificate of every node and client by a year from now."""
    if has_new_authority:
        # Only the default paths: it overwrites `ca_file`, and other programs may read a configured one.
        organisation = Organisation(config.parent, site.load_site_record(config.parent).layout)
        files = renewal.replace_authority(organisation)
        text = "Copy each tls directory and outbound-ca.pem to its machine, then restart every node."
    else:
        files = renewal.renew_certificates(site.load_site(config))
        text = options.describe_renewal(files)
    print_result({"certificate_files": files}, text, is_json)
