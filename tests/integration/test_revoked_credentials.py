"""Each kind of revoked credential, at each node that accepted it, after a restart, a restore and a move."""

import asyncio
import contextlib
import dataclasses
import functools
import json
import random
import secrets
import shutil
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from egressgate.aggregator.config import OperatorConfig
from egressgate.api import gate, vendor
from egressgate.api.gate_files import READ_RELEASE_CHUNKS, ReleaseChunksRequest
from egressgate.api.log import Empty
from egressgate.api.model_log import READ_LINEAGE, LineageRequest
from egressgate.api.node_status import CONFIRM_COPY
from egressgate.api.rosters import ADD_ROSTER, ChainRequest
from egressgate.api.shard import READ_MIRROR, MirrorReadRequest
from egressgate.api.stop import STOP
from egressgate.audit.config import AuditorConfig
from egressgate.cluster.topology import Node
from egressgate.errors import AuthorizationError, NotFoundError, UnavailableError, VerificationError
from egressgate.ledger.commands import SetRetention
from egressgate.ledger.service_proposal import get_key_name
from egressgate.owner.client import Owner
from egressgate.tlog.keys import SigningKey, parse_verifier_key
from egressgate.transport.certificates import build_tls_config
from egressgate.transport.config import TlsConfig, load_config, load_signing_key
from egressgate.transport.error_body import decode_error
from egressgate.transport.http_client import create_internal_client, create_outbound_client
from egressgate.transport.rpc import Call, Endpoint, call_endpoint
from egressgate.transport.signed import Credentials
from tests.support.cluster import SITE, RunningCluster, wait_until

GATE = f"{SITE}-gate"
TIMEOUT_SECONDS = 60


class Thief:
    """Holds a copy of both directories from before every revocation. Each method sends one request."""

    def __init__(self, cluster: RunningCluster, directory: Path) -> None:
        ignore = shutil.ignore_patterns("data")
        self._cluster = cluster
        self._site = shutil.copytree(cluster.get_config("owner").parent, directory / "site", ignore=ignore)
        self._vendor = shutil.copytree(cluster.operator_config.parent, directory / "vendor", ignore=ignore)
        self._chain = Owner(self._site / "owner.toml").archive.read_chain()

    async def use_client_certificate(self, role: str, node: Node) -> None:
        request = ReleaseChunksRequest(generation=0, index=0, start=0, end=1)
        await call_with_certificate(
            build_tls_config(self._site / role / "tls"), node, READ_RELEASE_CHUNKS, request
        )

    async def stop_releases(self, node: Node) -> None:
        await call_with_certificate(build_tls_config(self._site / "owner/tls"), node, STOP, Empty())

    async def use_replica_certificate(self, node: Node) -> None:
        await call_with_certificate(
            build_tls_config(self._site / "gate-1/tls"), node, gate.GET_ROSTER, Empty()
        )

    async def use_model_log_certificate(self, node: Node) -> None:
        tls = build_tls_config(self._vendor / "model-log-1/tls")
        await call_with_certificate(tls, node, CONFIRM_COPY, Empty())

    async def use_operator_certificate(self, node: Node) -> None:
        request = (vendor.READ_INVENTORY, Empty())
        if node.role == "model-log":
            request = (vendor.DESCRIBE_VERSION, vendor.VersionRequest(version=1))
        await call_with_certificate(build_tls_config(self._vendor / "operator/tls"), node, *request)

    async def use_reader_key(self, key_path: str, node: Node) -> None:
        notes = self._chain.notes
        request = (READ_MIRROR, MirrorReadRequest(roster_notes=notes, generation=0, start=0))
        if node.role == "model-log":
            request = (READ_LINEAGE, LineageRequest(roster_notes=notes, start=0, end=1))
        await self._call_vendor(node, *request, load_signing_key(self._site / key_path))

    async def use_model_log_key(self, node: Node) -> None:
        replica_directory = self._vendor / "model-log-1"
        notes = tuple(json.loads((replica_directory / "bootstrap.json").read_bytes())["roster_notes"])
        request = MirrorReadRequest(roster_notes=notes, generation=0, start=0)
        await self._call_vendor(
            node, READ_MIRROR, request, load_signing_key(replica_directory / "keys/replica-0.key")
        )

    async def use_endorsing_key(self, key_path: str, node: Node) -> None:
        """Sign for another first link. A witness that accepts the key reports the fork."""
        link = replace(self._chain.rosters[0], auditor_keys=()).sign_note(
            load_signing_key(self._site / "owner/keys/owner-0.key")
        )
        with contextlib.suppress(VerificationError):
            key = load_signing_key(self._site / key_path)
            await self._call_vendor(node, ADD_ROSTER, ChainRequest(roster_notes=(link,)), key)

    async def use_owner_key(self, node: Node) -> None:
        """The certificate is the present one, so that only the key can be refused."""
        tls = build_tls_config(self._cluster.get_config("owner").parent / "owner/tls")
        ledger = (await call_with_certificate(tls, node, gate.GET_POLICY, Empty())).ledger
        command = ledger.build_command(SetRetention(days=400))
        note = command.sign_note(load_signing_key(self._site / "owner/keys/owner-0.key"))
        await call_with_certificate(tls, node, gate.SUBMIT_COMMAND, gate.CommandRequest(command=note))

    async def use_vendor_key(self, node: Node) -> None:
        """Enrol another site, which has the first one's keys."""
        origin = f"{self._chain.enrolment.origin.rpartition('/')[0]}/{secrets.token_hex(8)}"
        enrolment = replace(self._chain.enrolment, origin=origin, slot=9)
        roster = replace(
            self._chain.rosters[0],
            enrolment=enrolment.sign_note(load_signing_key(self._vendor / "enrolment/vendor.key")),
            log_key=replace(parse_verifier_key(self._chain.roster.log_key), name=origin).encode(),
        )
        key = load_signing_key(self._site / "owner/keys/owner-0.key")
        request = ChainRequest(roster_notes=(roster.sign_note(key),))
        await self._call_vendor(node, ADD_ROSTER, request, key if node.role == "aggregator" else None)

    async def _call_vendor(
        self, node: Node, endpoint: Endpoint, message: Any, key: SigningKey | None
    ) -> None:
        model_log = load_config(self._vendor / "operator.toml", OperatorConfig).model_log
        audience = node.group if node.role == "aggregator" else model_log.origin
        if node.role == "witness":
            audience = next(
                get_key_name(each) for each in self._chain.roster.witnesses if each.url == node.url
            )
        # No reply is verified, so any key serves as the reply key.
        credentials = key and Credentials(key, audience, key.verifier, random.SystemRandom())
        outbound = load_config(self._site / "auditor.toml", AuditorConfig).outbound
        async with create_outbound_client(outbound) as http:
            request = Call(endpoint, message, credentials).request
            response = await http.send_request(node.url, request, TIMEOUT_SECONDS)
        if response.status != 200:
            raise decode_error(response)


async def call_with_certificate(tls: TlsConfig, node: Node, endpoint: Endpoint, message: Any) -> Any:
    async with create_internal_client(tls, ["gate", "shard", "model-log"]) as http:
        return await call_endpoint(http, node.url, endpoint, message, TIMEOUT_SECONDS)


@dataclasses.dataclass(frozen=True)
class Credential:
    name: str
    revocation: str  # The administrator's role, and the command. Empty if the previous one revokes it.
    node_roles: tuple[str, ...]  # Or groups.
    use_credential: Callable[[Thief, Node], Awaitable[None]]


CREDENTIALS = (
    *(
        Credential(
            f"{role} certificate",
            f"owner roster revoke-certificate {role}",
            ("gate",),
            lambda thief, node, role=role: thief.use_client_certificate(role, node),
        )
        for role in ("releaser", "auditor", "owner")
    ),
    Credential(
        "replica certificate", "owner roster replace-replica 1", ("gate",), Thief.use_replica_certificate
    ),
    Credential(
        "auditor key",
        "owner roster rotate-key auditor",
        ("aggregator", "model-log"),
        lambda thief, node: thief.use_reader_key("auditor/auditor.key", node),
    ),
    Credential(
        "replica key",
        "owner roster rotate-key replica --member 2",
        ("aggregator", "model-log"),
        lambda thief, node: thief.use_reader_key("gate-2/keys/replica-0.key", node),
    ),
    Credential(
        "replica key as an endorsement",
        "",
        ("witness",),
        lambda thief, node: thief.use_endorsing_key("gate-2/keys/replica-0.key", node),
    ),
    Credential(
        "log key",
        "owner roster rotate-key log",
        ("witness",),
        lambda thief, node: thief.use_endorsing_key("gate-2/keys/log-0.key", node),
    ),
    Credential("owner key", "owner roster rotate-key owner", ("gate",), Thief.use_owner_key),
    Credential(
        "model log replica certificate",
        "operator roster replace-replica 1",
        ("model-log",),
        Thief.use_model_log_certificate,
    ),
    Credential("model log replica key", "", ("shard-0",), Thief.use_model_log_key),
    Credential(
        "operator certificate",
        "operator roster revoke-certificate operator",
        ("aggregator", "model-log"),
        Thief.use_operator_certificate,
    ),
    Credential(
        "vendor key",
        "operator vendor rotate-key --drop-unregistered",
        ("witness", "aggregator", "model-log"),
        Thief.use_vendor_key,
    ),
)


def map_decisions(thief: Thief, nodes: list[Node], skipped_name: str = "") -> dict[str, bool]:
    """Return whether each node accepts each credential. A node that has not decided yet is asked again."""

    async def is_accepted(credential: Credential, node: Node) -> bool:
        while True:
            try:
                await credential.use_credential(thief, node)
            except AuthorizationError:
                return False
            except NotFoundError:  # The first entry has no payload file.
                return True
            except UnavailableError:
                await asyncio.sleep(0.05)
            else:
                return True

    return {
        f"{credential.name} at {node.name}": asyncio.run(
            asyncio.wait_for(is_accepted(credential, node), TIMEOUT_SECONDS)
        )
        for credential in CREDENTIALS
        for node in nodes
        if {node.role, node.group} & {*credential.node_roles} and credential.name != skipped_name
    }


def is_stop_refused(thief: Thief, node: Node) -> bool:
    """Return False while `node` is starting."""
    try:
        asyncio.run(thief.stop_releases(node))
    except (AuthorizationError, UnavailableError) as error:
        return isinstance(error, AuthorizationError)
    raise AssertionError(f"{node.name} accepted a revoked owner's stop")


def test_no_node_accepts_a_revoked_credential_again(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster(shard_count=2)
    cluster.run_release(1)
    cluster.run_as("operator", "model", "merge", "--label", "first")
    thief, gates = Thief(cluster, tmp_path / "stolen"), cluster.list_members(GATE)
    model_logs = cluster.list_members("model-log")
    first_nodes = [node for node in cluster.nodes if node.group != "shard-1"]
    decisions = map_decisions(thief, first_nodes)
    assert not [name for name, is_accepted in decisions.items() if not is_accepted]
    tested_roles = {role for each in CREDENTIALS for role in each.node_roles}
    assert tested_roles == {node.role for node in first_nodes} | {"shard-0"}
    cluster.stop_nodes()
    for node in cluster.nodes:
        shutil.copytree(cluster.directory / node.data_directory, tmp_path / "backup" / node.name)
    cluster.restart_nodes()

    def require_refusals(event: str, names: list[str] | None = None, skipped_name: str = "") -> None:
        nodes = [node for node in cluster.nodes if names is None or node.name in names]
        decisions = map_decisions(thief, nodes, skipped_name)
        assert not [name for name, is_accepted in decisions.items() if is_accepted], f"after {event}"

    def restore_nodes(names: list[str]) -> None:
        cluster.erase_disks(*names)
        for node in cluster.topology.select_by_name(names):
            shutil.copytree(tmp_path / "backup" / node.name, cluster.directory / node.data_directory)
        cluster.start_nodes(names)

    for credential in CREDENTIALS:
        if credential.name == "replica certificate":
            cluster.kill_nodes(gates[1])
        elif credential.name == "model log replica certificate":
            cluster.kill_nodes(model_logs[1])
        if credential.revocation:
            cluster.run_as(*credential.revocation.split())
        cluster.start_nodes(gates + model_logs)
        cluster.wait_until_ready()
    require_refusals("the revocation")

    cluster.restart_nodes()
    require_refusals("a restart")

    restore_nodes(names := [node.name for node in cluster.nodes if node.role == "witness"])
    require_refusals("a restore of the witnesses", names)

    restore_nodes(gates)
    require_refusals("a restore of the gate", gates, "owner key")  # A halted gate takes no command at all.
    cluster.run_as("owner", "gate", "recover")
    require_refusals("a recovery of the gate", gates)

    proposal = cluster.run_as("operator", "vendor", "propose", "--site", SITE, "--shard", "shard-1")
    cluster.run_as("owner", "roster", "accept-proposal", proposal["pending_sites"][SITE])
    cluster.run_release()
    require_refusals("a move")
    cluster.run_as("operator", "model", "merge", "--label", "second")  # The witnesses regain its rosters.

    cluster.kill_nodes(*gates)  # It would send its rosters again.
    restore_nodes(names := cluster.list_members("shard-0"))
    require_refusals("a restore of the former shard", names)

    restore_nodes(names := [*cluster.list_members("shard-1"), *cluster.list_members("model-log")])
    # A halted model log answers no request of that role.
    require_refusals(
        "a restore of the present shard and the model log", names, "model log replica certificate"
    )

    cluster.kill_nodes(*(node.name for node in cluster.nodes if node.role == "witness"))
    restore_nodes(names := cluster.list_members("shard-0"))
    wait_until(lambda: all(cluster.read_metrics(name)["ready"] for name in names))
    for node in cluster.topology.select_by_name(names):
        for key_path in ("auditor/auditor.key", "gate-2/keys/replica-0.key"):
            with pytest.raises(UnavailableError, match="may have missed a revocation"):
                asyncio.run(thief.use_reader_key(key_path, node))

    cluster.kill_nodes(*cluster.list_members("shard-0"), *cluster.list_members("shard-1"))
    restore_nodes(gates)
    for node in cluster.topology.select_by_name(gates):
        wait_until(functools.partial(is_stop_refused, thief, node))


def test_model_log_refuses_the_certificate_of_a_replaced_replica(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster()
    thief, names = Thief(cluster, tmp_path / "stolen"), cluster.list_members("model-log")
    cluster.kill_nodes(names.pop(1))
    cluster.run_as("operator", "roster", "replace-replica", 1)
    for node in cluster.topology.select_by_name(names):
        with pytest.raises(AuthorizationError, match="replaced this replica"):
            asyncio.run(thief.use_model_log_certificate(node))


@pytest.mark.parametrize(
    ("rotation", "key_path", "group"),
    [
        ("replica --member 2", "gate-2/keys/replica-0.key", "shard-0"),
        ("auditor", "auditor/auditor.key", "model-log"),
    ],
)
def test_restored_vendor_refuses_a_revoked_key_while_the_witnesses_are_silent(
    create_cluster, tmp_path: Path, rotation: str, key_path: str, group: str
) -> None:
    cluster = create_cluster()
    cluster.run_release(1)
    cluster.run_as("operator", "model", "merge", "--label", "first")
    thief = Thief(cluster, tmp_path / "stolen")
    names = [*cluster.list_members("shard-0"), *cluster.list_members("model-log")]
    cluster.stop_nodes()
    for node in (restored_nodes := cluster.topology.select_by_name(names)):
        shutil.copytree(cluster.directory / node.data_directory, tmp_path / "backup" / node.name)
    cluster.restart_nodes()
    cluster.run_as("owner", "roster", "rotate-key", *rotation.split())
    cluster.kill_nodes(*(node.name for node in cluster.nodes))
    cluster.erase_disks(*names)
    for node in restored_nodes:
        shutil.copytree(tmp_path / "backup" / node.name, cluster.directory / node.data_directory)
    cluster.start_nodes(names)

    def is_refused() -> bool:
        node = next(each for each in restored_nodes if each.group == group)
        try:
            asyncio.run(thief.use_reader_key(key_path, node))
        except (AuthorizationError, UnavailableError) as error:
            return isinstance(error, AuthorizationError) or "missed a revocation" in str(error)
        raise AssertionError(f"{node.name} served {key_path}")

    wait_until(is_refused)
