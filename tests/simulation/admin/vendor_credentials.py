"""The steps of an `admin` seed, with changes of the vendor's credentials between them.

The simulated network has no TLS, so the replacement of the authority is tested on real processes only.
"""

import contextlib
import random

from egressgate.aggregator.config import OperatorConfig
from egressgate.aggregator.session import Session, run_operation
from egressgate.api import vendor
from egressgate.api.log import Empty
from egressgate.errors import EgressGateError
from egressgate.ledger.canonical import compute_digest
from egressgate.transport.config import load_config
from egressgate.transport.rpc import call_endpoint
from tests.simulation.admin.actions import register_action
from tests.simulation.admin.command_runner import CommandResult
from tests.simulation.admin.directories import read_snapshot, write_files
from tests.simulation.admin.generator import draw_steps
from tests.simulation.admin.schedule import run_drawn_steps
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.steps import Step, parse_steps
from tests.simulation.outcome import RunSummary
from tests.simulation.system.checks import require

_INSERTIONS = (
    "revoke-operator",
    "revoke-operator --resume",
    "rotate-vendor-key",
    "rotate-vendor-key --resume",
    "rotate-vendor-key; accept-vendor-key",
    "accept-vendor-key",
    "use-stolen-operator",
)


def _run_change(simulation: Simulation, *arguments: str) -> CommandResult:
    owner_change = simulation.last_roster_change
    try:
        return simulation.run_as("operator", *arguments)
    finally:
        simulation.last_roster_change = owner_change


@register_action("revoke-operator")
def revoke_operator_certificate(simulation: Simulation, *options: str) -> None:
    files = read_snapshot(simulation.cluster.vendor_directory)
    result = _run_change(simulation, "roster", "revoke-certificate", "operator", *options)
    if result.exit_code == 0 and not options:
        stolen_files = {name: data for name, data in files.items() if name.startswith("operator")}
        write_files(simulation.cluster.directory / "stolen", stolen_files)
        simulation.counts["revoked operators"] += 1


@register_action("use-stolen-operator")
def use_stolen_certificate(simulation: Simulation) -> None:
    async def list_serving_urls(session: Session) -> list[str]:
        endpoints = dict.fromkeys(session.model_log_urls, vendor.READ_COMMITTED_CHAIN)
        endpoints |= {url: vendor.READ_INVENTORY for shard in session.config.shards for url in shard.urls}
        urls = []
        for url, endpoint in endpoints.items():
            with contextlib.suppress(EgressGateError):
                await call_endpoint(session.http, url, endpoint, Empty(), simulation.timeout_seconds)
                urls.append(url)
        return urls

    if (config_file := simulation.cluster.directory / "stolen/operator.toml").exists():
        urls = run_operation(config_file, list_serving_urls)
        require(not urls, "revoked-operator-served", ", ".join(urls))


@register_action("rotate-vendor-key")
def rotate_vendor_key(simulation: Simulation, *options: str) -> None:
    _run_change(simulation, "vendor", "rotate-key", *options)


@register_action("accept-vendor-key")
def accept_vendor_key(simulation: Simulation) -> None:
    config = load_config(simulation.cluster.vendor_directory / "operator.toml", OperatorConfig)
    if config.former_vendor_keys:
        arguments = (compute_digest(config.vendor_key.encode()), "--vendor-key", config.vendor_key)
        result = simulation.run_as("owner", "roster", "accept-proposal", *arguments)
        simulation.counts["accepted vendor keys"] += result.exit_code == 0


def draw_vendor_steps(seed: int) -> list[Step]:
    steps, generator = draw_steps(seed), random.Random(f"vendor-steps-{seed}")
    for text in generator.choices(_INSERTIONS, (3, 1, 1, 1, 3, 1, 1), k=generator.randint(2, 4)):
        interruption = f"interrupt@{generator.randint(1, 50)}" if generator.random() < 0.2 else ""
        repair = generator.choice(("", "up; wait 2"))  # A change finishes only if every replica is up.
        index = generator.randint(0, len(steps))
        steps[index:index] = parse_steps(f"{repair}; {interruption}; {text}")
    return [*steps, *parse_steps("up; wait 2; use-stolen-operator")]


def run_admin_vendor_seed(seed: int) -> RunSummary:
    return run_drawn_steps(seed, draw_vendor_steps(seed))
