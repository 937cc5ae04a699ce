"""A local cluster: a vendor and its sites on loopback."""

import datetime
import itertools
import shutil
from dataclasses import dataclass
from pathlib import Path

from egressgate.cluster.clock import compute_clock_offset
from egressgate.cluster.control import DEFAULT_START_TIMEOUT_SECONDS, Cluster
from egressgate.cluster.ports import LOOPBACK_HOST, allocate_ports
from egressgate.cluster.provisioning import SiteDefinition, provision_cluster
from egressgate.cluster.runtime import generate_runtime_root
from egressgate.cluster.topology import TOPOLOGY_FILE_NAME
from egressgate.errors import InputError
from egressgate.ledger.canonical import compute_digest
from egressgate.owner.files import hold_lock
from egressgate.owner.policy import build_budget
from egressgate.privacy.plan import Plan, Query, encode_plan
from egressgate.provision.layout import MIN_WITNESS_COUNT, Address, NodeSettings, SiteLayout, VendorLayout
from egressgate.provision.site import OWNER_CONFIG_FILE_NAME, add_missing_serials_file
from egressgate.shard.object_client import parse_payload_uri
from egressgate.signedlog.config import DEFAULT_RECHECK_INTERVAL_SECONDS
from egressgate.transport.config import GROUP_SIZES
from egressgate.transport.redaction import redact_url

MAX_SITE_COUNT = 2000
MAX_SHARD_COUNT = 256
VENDOR_GROUP_SIZE = 3

DEFAULT_PLAN = Plan(
    privacy_unit="contract_id",
    queries=(
        Query(name="tasks", kind="count", clip_norm=4.0),
        Query(
            name="accepted-by-clause",
            kind="histogram",
            column="clause_type",
            categories=("indemnity", "termination"),
            where={"verdict": ("accepted",)},
            clip_norm=4.0,
        ),
    ),
)


@dataclass(frozen=True, slots=True, kw_only=True)
class ClusterOptions:
    """None selects the default in a new cluster, and whatever an existing cluster has."""

    site_count: int | None = None
    replica_count: int | None = None
    shard_count: int | None = None
    plan: Plan | None = None
    epsilon: str | None = None
    delta: str | None = None
    runs_per_period: int | None = None
    clock: datetime.datetime | None = None
    recheck_interval_seconds: float | None = None
    payload_uri: str | None = None

    def format_values(self) -> dict[str, str]:
        """Return the values that are set, by command-line option."""
        values = {
            "--sites": self.site_count,
            "--replicas": self.replica_count,
            "--shards": self.shard_count,
            "--plan": self.plan and f"sha256:{compute_digest(encode_plan(self.plan))}",
            "--epsilon": self.epsilon and float(self.epsilon),
            "--delta": self.delta and float(self.delta),
            "--runs-per-period": self.runs_per_period,
            "--clock": self.clock and self.clock.astimezone(datetime.UTC).isoformat(),
            "--recheck-interval": self.recheck_interval_seconds,
            "--payload-uri": self.payload_uri and redact_url(self.payload_uri),
        }
        return {name: str(value) for name, value in values.items() if value is not None}


def start_cluster(
    directory: Path,
    options: ClusterOptions,
    *,
    host: str | None = None,
    timeout_seconds: float = DEFAULT_START_TIMEOUT_SECONDS,
) -> Cluster:
    """Create the cluster unless `directory` holds one, then (re)start it and wait until it is ready."""
    _check_options(options)
    if options.site_count is None and not (directory / TOPOLOGY_FILE_NAME).exists():
        raise InputError(f"--sites is required, because {directory} holds no cluster yet")
    directory.mkdir(parents=True, exist_ok=True)
    with hold_lock(directory / "lock"):
        if not (directory / TOPOLOGY_FILE_NAME).exists():
            provision_local_cluster(directory, options)
        for owner_config_file in directory.glob(f"sites/*/{OWNER_CONFIG_FILE_NAME}"):
            add_missing_serials_file(owner_config_file)
    cluster = Cluster(directory, host)
    for name, value in options.format_values().items():
        if name != "--clock" and (stored_value := cluster.topology.options.get(name)) != value:
            raise InputError(
                f"{directory} was created with {name} {stored_value or 'unset'}, not {value}; "
                "use `egressgate policy` to change a budget or plan, or choose another directory"
            )
    # Repeating the command that created the cluster must not turn its clock back.
    if options.clock and options.format_values()["--clock"] != cluster.topology.options.get("--clock"):
        cluster.set_clock(options.clock)
    cluster.restart_nodes(timeout_seconds)
    return cluster


def _check_options(options: ClusterOptions) -> None:
    build_budget(epsilon=options.epsilon, delta=options.delta, runs_per_period=options.runs_per_period)
    for name, value, minimum, maximum in (
        ("--sites", options.site_count, 1, MAX_SITE_COUNT),
        ("--shards", options.shard_count, 1, MAX_SHARD_COUNT),
        ("--recheck-interval", options.recheck_interval_seconds, 0.1, 3600),
    ):
        if value is not None and not minimum <= value <= maximum:
            raise InputError(f"{name} must be from {minimum} to {maximum}, not {value}")
    if options.payload_uri is not None:
        parse_payload_uri(options.payload_uri)
    if options.replica_count not in (None, *GROUP_SIZES):
        raise InputError(f"--replicas must be 3 or 5, not {options.replica_count}")


def provision_local_cluster(directory: Path, options: ClusterOptions) -> None:
    site_count, replica_count = options.site_count or 1, options.replica_count or GROUP_SIZES[0]
    shard_count, plan = options.shard_count or 1, options.plan or DEFAULT_PLAN
    budget = build_budget(
        epsilon=options.epsilon, delta=options.delta, runs_per_period=options.runs_per_period
    )
    settings = NodeSettings(
        runtime_root=str(generate_runtime_root()),
        recheck_interval_seconds=options.recheck_interval_seconds or DEFAULT_RECHECK_INTERVAL_SECONDS,
    )
    node_count = MIN_WITNESS_COUNT + VENDOR_GROUP_SIZE * (shard_count + 1) + site_count * replica_count
    addresses = (Address(LOOPBACK_HOST, port) for port in allocate_ports(node_count))

    def take_addresses(count: int) -> tuple[Address, ...]:
        return tuple(itertools.islice(addresses, count))

    vendor = VendorLayout(
        name="vendor.example",
        witness_groups=(take_addresses(MIN_WITNESS_COUNT),),
        shards=tuple(take_addresses(VENDOR_GROUP_SIZE) for _ in range(shard_count)),
        model_log=take_addresses(VENDOR_GROUP_SIZE),
        settings=settings,
    )
    layouts = [
        SiteLayout(name=f"site-{index:04}", replicas=take_addresses(replica_count), settings=settings)
        for index in range(site_count)
    ]
    effective_options = ClusterOptions(
        replica_count=replica_count,
        shard_count=shard_count,
        plan=plan,
        epsilon=budget.epsilon,
        delta=budget.delta,
    )
    marker_file = _clear_interrupted_attempt(directory)
    provision_cluster(
        directory,
        vendor,
        [SiteDefinition(layout, budget, plan) for layout in layouts],
        clock_offset_seconds=compute_clock_offset(options.clock) if options.clock else 0.0,
        options=effective_options.format_values() | options.format_values(),
        payload_uri=options.payload_uri,
    )
    marker_file.unlink()


def _clear_interrupted_attempt(directory: Path) -> Path:
    """Create and return a marker file, which shows that `vendor/` and `sites/` are incomplete and unused."""
    marker_file = directory / "provisioning-incomplete"
    for path in (directory / "vendor", directory / "sites"):
        if path.exists():
            if not marker_file.exists():
                raise InputError(f"{path} exists, but {directory} has no {TOPOLOGY_FILE_NAME}")
            shutil.rmtree(path)
    marker_file.touch()
    return marker_file
