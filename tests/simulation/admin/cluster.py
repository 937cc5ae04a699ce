"""One provisioned vendor and site. Keys and archives are real files, and nodes run on simulated hosts."""

import dataclasses
import datetime
import functools
import tempfile
from pathlib import Path
from unittest.mock import patch

from msgspec.structs import replace

from egressgate.cluster.provisioning import SiteDefinition, provision_cluster
from egressgate.gate import server as gate_server
from egressgate.ledger.commands import ActivateFormat, SetBudget
from egressgate.modellog import server as model_log_server
from egressgate.node.file_follower import FileFollower
from egressgate.node.revocations import REVOCATIONS_FILE_NAME, load_revocations
from egressgate.owner.bootstrap import sign_bootstrap
from egressgate.privacy.plan import parse_plan_toml
from egressgate.provision.layout import Address, NodeLayout, NodeSettings, SiteLayout, VendorLayout
from egressgate.shard import server as shard_server
from egressgate.transport.certificates import read_identity
from egressgate.witness import server as witness_server
from tests.simulation.admin.command_runner import CommandRunner, check_connection
from tests.simulation.admin.directories import Snapshot, read_snapshot, restore_snapshot, write_files
from tests.simulation.runtime.disk import EMPTY_BACKUP
from tests.simulation.runtime.host import Host, World
from tests.support.site_log import PLAN_TOML

SITE_NAME = "acme"
START_TIME_SECONDS = datetime.datetime(2027, 2, 17, 12, tzinfo=datetime.UTC).timestamp()
FIRST_BUDGET = SetBudget(epsilon="8", delta="1e-6", period_length="quarter", runs_per_period=3)
RECHECK_INTERVAL_SECONDS = 30.0
_PROVISIONING_SEED = 2**64  # No run has it, so none draws the same keys again.
# These directories of the site are on other machines than the owner's, so its backups omit them.
_CLIENT_DIRECTORY_NAMES = ("releaser", "auditor")
_SERVERS = {
    "gate": (gate_server, "serve_gate"),
    "witness": (witness_server, "serve_witness"),
    "shard": (shard_server, "serve_shard"),
    "model-log": (model_log_server, "serve_model_log"),
}


def _list_addresses(group: str, count: int) -> tuple[Address, ...]:
    return tuple(Address(f"{group}-{member_id}", 1) for member_id in range(count))


_SETTINGS = NodeSettings(recheck_interval_seconds=RECHECK_INTERVAL_SECONDS)
SITE_LAYOUT = SiteLayout(
    name=SITE_NAME,
    replicas=_list_addresses("gate", 3),
    witness=Address("witness-site", 1),
    settings=_SETTINGS,
)
_VENDOR = VendorLayout(
    name="vendor",
    witness_groups=(_list_addresses("witness-0", 4), _list_addresses("witness-1", 4)),
    shards=(_list_addresses("shard-0", 3), _list_addresses("shard-1", 3)),
    model_log=_list_addresses("model-log", 3),
    settings=_SETTINGS,
)
NODES_BY_GROUP = {
    "witnesses-0": _VENDOR.list_witnesses(0),
    "witnesses-1": _VENDOR.list_witnesses(1),
    "witnesses-site": [SITE_LAYOUT.get_witness()],
    "shard-0": _VENDOR.list_shard_replicas(0),
    "shard-1": _VENDOR.list_shard_replicas(1),
    "model-log": _VENDOR.list_replicas(),
    "gate": SITE_LAYOUT.list_replicas(),
}


@functools.cache
def provision_files(has_own_witness: bool, is_format_1: bool) -> Snapshot:
    """Return the files from which a run starts. Call it outside a simulation."""
    runner = CommandRunner(World(_PROVISIONING_SEED, START_TIME_SECONDS - 1))
    layout = SITE_LAYOUT if has_own_witness else replace(SITE_LAYOUT, witness=None)

    def sign_first_commands(signer, archive, roster_notes, roster, actions):
        """A site that joined under an earlier release has not activated the newest format."""
        actions = [each for each in actions if not (is_format_1 and isinstance(each[0], ActivateFormat))]
        return sign_bootstrap(signer, archive, roster_notes, roster, actions)

    with (
        tempfile.TemporaryDirectory() as directory,
        runner.replace_environment(),
        patch("egressgate.provision.site.sign_bootstrap", sign_first_commands),
    ):
        site = SiteDefinition(layout, FIRST_BUDGET, parse_plan_toml(PLAN_TOML))
        provision_cluster(Path(directory), _VENDOR, [site])
        return read_snapshot(Path(directory))


class Cluster:
    def __init__(self, world: World, directory: Path, files: Snapshot, unused_groups: set[str]) -> None:
        """The groups in `unused_groups` get no hosts, which saves their idle traffic."""
        self._world = world
        self._copied_keys: set[bytes] = set()  # The owner's key files at the last `copy_gate_keys`.
        self.directory = directory
        self.site_directory, self.vendor_directory = directory / "sites" / SITE_NAME, directory / "vendor"
        write_files(directory, files)
        self.groups = {
            group: [self._create_host(node, nodes) for node in nodes]
            for group, nodes in NODES_BY_GROUP.items()
            if group not in unused_groups
        }
        for member_id in range(len(self.groups["gate"])):
            self.install_gate_replica(member_id)

    def list_hosts(self, group_prefix: str = "", member_ids: str = "") -> list[Host]:
        """`member_ids` has one digit for each selected member. If it is empty, all are selected."""
        return [
            host
            for group, hosts in self.groups.items()
            for member_id, host in enumerate(hosts)
            if group.startswith(group_prefix) and (not member_ids or str(member_id) in member_ids)
        ]

    def find_group(self, host_name: str) -> str | None:
        return _GROUPS_BY_HOST.get(host_name)

    def install_gate_replica(self, member_id: int) -> None:
        """Copy the replica's directory from the owner's to a new machine, which has an empty disk."""
        host, machine_directory = self.groups["gate"][member_id], self.directory / f"gate-{member_id}"
        host.restore_backup(EMPTY_BACKUP)
        host.cut_power()
        machine_directory.mkdir(exist_ok=True)
        restore_snapshot(machine_directory, read_snapshot(self.site_directory / f"gate-{member_id}"))

    def copy_gate_keys(self) -> None:
        """Copy new key files to the replicas' machines, and overwrite none."""
        self._copied_keys.clear()
        for node in NODES_BY_GROUP["gate"]:
            key_directory = self.directory / node.directory_name / "keys"
            installed = read_snapshot(key_directory)
            for name, key in read_snapshot(self.site_directory / node.directory_name / "keys").items():
                self._copied_keys.add(key)
                if key not in installed.values():
                    suffix = f"-copy-{len(installed)}.key" if name in installed else ".key"
                    write_files(key_directory, {name.removesuffix(".key") + suffix: key})

    def delete_retired_gate_keys(self) -> None:
        """Delete from the replicas' machines each key that a finished change has deleted at the owner's."""
        for node in NODES_BY_GROUP["gate"]:
            current_keys = read_snapshot(self.site_directory / node.directory_name / "keys").values()
            for key_file in (self.directory / node.directory_name / "keys").iterdir():
                if (key := key_file.read_bytes()) in self._copied_keys and key not in current_keys:
                    key_file.unlink()

    def back_up_owner(self) -> Snapshot:
        return read_snapshot(self.site_directory, _CLIENT_DIRECTORY_NAMES)

    def restore_owner(self, snapshot: Snapshot) -> None:
        """The owner's newer signing keys are kept, because nothing can replace them."""
        keys = {name: data for name, data in self.back_up_owner().items() if name.startswith("owner/keys/")}
        kept_keys = {
            f"owner/keys/kept-{key.split(b'+')[3].decode()}.key": key
            for key in keys.values()
            if key not in snapshot.values()
        }
        restore_snapshot(self.site_directory, snapshot | kept_keys, _CLIENT_DIRECTORY_NAMES)

    def _create_host(self, node: NodeLayout, members: list[NodeLayout]) -> Host:
        parent = self.site_directory if node == SITE_LAYOUT.get_witness() else self.vendor_directory
        parent = self.directory if node.role == "gate" else parent

        def create_program(environment, peers):
            identity = read_identity(parent / node.directory_name / "tls/certificate.pem")
            self._world.network.server_identities[node.address.format_socket(0)] = identity
            check = functools.partial(check_connection, self._world.network)
            create_service = _load_service_factory(node.role, parent / node.directory_name / "node.toml")
            reader = FileFollower(
                parent / node.directory_name / "tls" / REVOCATIONS_FILE_NAME, load_revocations
            )
            return create_service(
                dataclasses.replace(environment, check_connection=check, get_revocations=reader.get_content),
                peers,
            )

        names = [member.address.format_socket(0) for member in members]
        return Host(self._world, node.address.format_socket(0), create_program, names)


_GROUPS_BY_HOST = {
    node.address.format_socket(0): group for group, nodes in NODES_BY_GROUP.items() for node in nodes
}


def _load_service_factory(role: str, config_file: Path):
    """Run the role's `serve` function up to its call of `run_node`, and return the factory that it passes."""
    module, function_name = _SERVERS[role]
    factories = []
    replacements = {
        "run_node": lambda _config, create_service, **_: factories.append(create_service),
        # These tune the whole interpreter.
        "reduce_collections": lambda: None,
        "resize_result_cache": lambda _: None,
    }
    with patch.multiple(module, create=True, **replacements):
        getattr(module, function_name)(config_file)
    return factories[0]
