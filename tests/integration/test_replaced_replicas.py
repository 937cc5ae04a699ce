"""A server on loopback has a replaced replica's certificate and address. Clients must give it nothing."""

import asyncio
import contextlib
import json
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any, Literal

import msgspec
import pytest

from egressgate.api import gate, model_log
from egressgate.api.log import Bootstrap, RosterView
from egressgate.authorization.replica_serials import SERIALS_FILE_NAME
from egressgate.errors import NotFoundError, UnavailableError
from egressgate.ledger.chain import RosterNotes
from egressgate.owner.files import read_json_file
from egressgate.privacy.payload import encode_grid_values
from egressgate.releaser.client import ReleaseClient
from egressgate.transport.config import TlsConfig, load_config
from egressgate.transport.http_server import serve_http
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.tls import create_server_context
from tests.support.cluster import TODAY, RunningCluster, wait_until

GATE = "site-0000-gate"

Behaviour = Literal["replays-roster", "claims-version-0.1.0"]


class _NodeFile(msgspec.Struct):
    listen: str
    member_id: int
    tls: TlsConfig
    bootstrap_file: Path


class StandIn:
    """Claims to be the leader under the first roster, and records the path of each request."""

    def __init__(self, roster_notes: RosterNotes, member_id: int, plan: bytes, behaviour: Behaviour) -> None:
        self.paths: set[str] = set()
        self._replies: dict[str, msgspec.Struct] = {gate.GET_PLAN.path: gate.PlanReply(plan=plan)}
        if behaviour == "replays-roster":
            self._replies["/v1/roster"] = RosterView(roster_notes=roster_notes, leader_id=member_id)
            head = model_log.ModelHead(checkpoint=b"", roster_notes=roster_notes)
            self._replies[model_log.READ_MODEL_HEAD.path] = head

    def get_max_request_bytes(self, request: Request) -> int:
        self.paths.add(request.path)
        return gate.RELEASE.max_request_bytes

    async def handle_request(self, request: Request) -> Response:
        if request.path in self._replies:
            return Response(200, msgspec.msgpack.encode(self._replies[request.path]))
        if request.path == "/v1/roster":
            raise NotFoundError("no endpoint has this method and path")
        raise UnavailableError("the stand-in only records this request")


@contextlib.asynccontextmanager
async def serve_stand_in(
    replaced_directory: Path, plan: bytes = b"", behaviour: Behaviour = "replays-roster"
) -> AsyncIterator[StandIn]:
    node = load_config(replaced_directory / "node.toml", _NodeFile)
    roster_notes = read_json_file(node.bootstrap_file, Bootstrap).roster_notes
    stand_in = StandIn(roster_notes, node.member_id, plan, behaviour)
    context = create_server_context(node.tls, require_client_certificate=False)
    async with serve_http(node.listen, stand_in, context):
        yield stand_in


def reset_serials(path: Path) -> None:
    path.write_text(json.dumps(json.loads(path.read_text()) | {"minimum_serials": [0, 0, 0]}))


def replace_member(
    cluster: RunningCluster, group: str, member_id: int, *, is_file_copied: bool, expected_exit_code: int = 0
) -> Path:
    """Return the old replica's directory. Without `is_file_copied`, the client has not been told."""
    role, client = ("owner", "releaser") if group == GATE else ("operator", "operator")
    directory = cluster.get_node(f"{group}-{member_id}").config_file.parent
    cluster.kill_nodes(f"{group}-{member_id}")
    cluster.run_as(role, "roster", "replace-replica", member_id, expected_exit_code=expected_exit_code)
    if not is_file_copied:
        reset_serials(directory.parent / client / "tls" / SERIALS_FILE_NAME)
    return directory.with_name(f"{directory.name}.replaced-1")


def create_releaser(cluster: RunningCluster) -> ReleaseClient:
    return ReleaseClient.from_config_file(cluster.get_config("releaser"))


def list_statuses(report: Any) -> set[str]:
    return {release["status"] for release in report["releases"]}


def test_replaced_gate_replica_gets_no_totals_and_no_owner_request(cluster: RunningCluster) -> None:
    async def run_clients() -> None:
        async with create_releaser(cluster) as client:
            plan = await client.fetch_plan()  # Its vouchers and connections precede the replacement.
            directory = await asyncio.to_thread(replace_member, cluster, GATE, 0, is_file_copied=False)
            serials_file = directory.parent / "releaser" / "tls" / SERIALS_FILE_NAME
            behaviours: tuple[Behaviour, ...] = ("replays-roster", "claims-version-0.1.0")
            for age_days, behaviour in enumerate(behaviours, 1):
                async with serve_stand_in(directory, plan, behaviour) as stand_in:
                    report = await asyncio.to_thread(cluster.run_release, age_days)
                assert list_statuses(report) == {"delivered"}
                assert stand_in.paths <= {"/v1/roster"}
                reset_serials(serials_file)  # The releaser stored the replacement.

            async with serve_stand_in(directory, plan) as stand_in:
                query = report["releases"][0]
                totals = {query["query"]: encode_grid_values([0] * len(query["values"]))}
                assert (await client.submit_totals(plan, totals, TODAY)).exit_code == 0
            assert stand_in.paths <= {"/v1/roster"}

            await asyncio.to_thread(cluster.run_as, "auditor", "audit")
            async with serve_stand_in(directory, plan) as stand_in:
                await asyncio.to_thread(cluster.run_as, "owner", "policy", "pause")
                await asyncio.to_thread(cluster.run_as, "auditor", "audit")
                arguments = ("owner", "node", "exclude", "gate-2", "--disks-not-restored")
                await asyncio.to_thread(cluster.run_as, *arguments, expected_exit_code=2)
                diagnosis = await asyncio.to_thread(
                    cluster.run_as, "owner", "site", "doctor", expected_exit_code=None
                )
            assert stand_in.paths == set()
            assert any("replaced replica" in check["detail"] for check in diagnosis["checks"])

    asyncio.run(run_clients())


def test_two_replaced_replicas_do_not_form_a_majority(cluster: RunningCluster) -> None:
    first_directory = replace_member(cluster, GATE, 0, is_file_copied=True)
    cluster.start_nodes([f"{GATE}-0"])
    wait_until(lambda: cluster.read_metrics(f"{GATE}-0")["ready"])
    second_directory = replace_member(cluster, GATE, 1, is_file_copied=True, expected_exit_code=75)
    cluster.kill_nodes(f"{GATE}-0", f"{GATE}-2")

    async def run_release() -> None:
        async with serve_stand_in(first_directory) as first, serve_stand_in(second_directory) as second:
            result = await asyncio.to_thread(cluster.run_release, 0, "--timeout", 2, expected_exit_code=75)
        assert "replaced replica" in result["error"]["message"]
        assert first.paths == second.paths == set()

    asyncio.run(run_release())


def test_one_address_gets_no_totals_after_every_replica_was_replaced(cluster: RunningCluster) -> None:
    """The old directories hold every key of the first roster, so no single server's reply can be trusted."""
    for member_id, exit_code in ((2, 0), (1, 75)):
        replace_member(cluster, GATE, member_id, is_file_copied=False, expected_exit_code=exit_code)
        cluster.start_nodes([name := f"{GATE}-{member_id}"])
        wait_until(lambda: cluster.read_metrics(name)["ready"])
    directory = replace_member(cluster, GATE, 0, is_file_copied=False, expected_exit_code=75)

    async def run_release() -> None:
        async with serve_stand_in(directory) as stand_in:
            report = await asyncio.to_thread(cluster.run_release)
        assert list_statuses(report) == {"delivered"}
        assert stand_in.paths <= {"/v1/roster"}

    asyncio.run(run_release())


def test_replaced_model_log_replica_gets_no_version(cluster: RunningCluster) -> None:
    cluster.run_release()
    directory = replace_member(cluster, "model-log", 0, is_file_copied=False)

    async def run_merge() -> None:
        async with serve_stand_in(directory) as stand_in:
            await asyncio.to_thread(cluster.run_as, "operator", "model", "merge", "--label", "first")
        assert stand_in.paths <= {model_log.READ_MODEL_HEAD.path}

    asyncio.run(run_merge())


@pytest.mark.parametrize(("group", "role"), [(GATE, "owner"), ("model-log", "operator")])
def test_second_replacement_is_unfinished_until_the_client_reports_its_serials(
    cluster: RunningCluster, group: str, role: str
) -> None:
    cluster.run_release()
    for member_id, exit_code in ((1, 0), (2, 75)):
        replace_member(cluster, group, member_id, is_file_copied=False, expected_exit_code=exit_code)
        cluster.start_nodes([name := f"{group}-{member_id}"])
        wait_until(lambda: cluster.read_metrics(name)["ready"])
    error = cluster.run_as(role, "roster", "replace-replica", 2, "--resume", expected_exit_code=75)["error"]
    assert "members 1, 2" in error["message"]

    if group == GATE:
        cluster.run_release(1)
    else:
        cluster.run_as(role, "model", "merge", "--label", "first")
    result = cluster.run_as(role, "roster", "replace-replica", 2, "--resume")
    assert result["is_resumed"] and result["is_check_only"]
    roster = cluster.run_as(role, "roster", "show")
    assert (roster["epoch"], [each["serial"] > 0 for each in roster["replicas"]]) == (2, [False, True, True])
    replace_member(cluster, group, 0, is_file_copied=False)


def test_merge_with_a_repeated_label_reports_the_serials(cluster: RunningCluster) -> None:
    cluster.run_release()
    cluster.run_as("operator", "model", "merge", "--label", "first")
    for member_id, exit_code in ((1, 0), (2, 75)):
        replace_member(cluster, "model-log", member_id, is_file_copied=False, expected_exit_code=exit_code)
        cluster.start_nodes([name := f"model-log-{member_id}"])
        wait_until(lambda: cluster.read_metrics(name)["ready"])
    assert cluster.run_as("operator", "model", "merge", "--label", "first")["duplicate"]
    assert cluster.run_as("operator", "roster", "replace-replica", 2, "--resume")["is_check_only"]


def test_unreported_replacement_blocks_no_other_change(cluster: RunningCluster) -> None:
    for member_id, exit_code in ((1, 0), (2, 75)):
        replace_member(cluster, GATE, member_id, is_file_copied=False, expected_exit_code=exit_code)
        cluster.start_nodes([name := f"{GATE}-{member_id}"])
        wait_until(lambda: cluster.read_metrics(name)["ready"])
    assert cluster.run_as("owner", "roster", "rotate-key", "log")["roster"]["epoch"] == 3
    cluster.run_as("owner", "roster", "replace-replica", 2, "--resume", expected_exit_code=2)
    assert cluster.run_as("owner", "roster", "show")["epoch"] == 3
    cluster.kill_nodes(f"{GATE}-0")
    error = cluster.run_as("owner", "roster", "replace-replica", 0, expected_exit_code=75)["error"]
    assert "members 0, 1, 2" in error["message"]  # The rotation has not cleared the unreported serials.


def test_releaser_without_its_serials_file_sends_no_totals(cluster: RunningCluster) -> None:
    (path := cluster.get_config("releaser").parent / "releaser" / "tls" / SERIALS_FILE_NAME).unlink()
    assert "roster write-serials" in cluster.run_release(expected_exit_code=2)["error"]["message"]
    assert not path.exists()
    assert cluster.run_as("owner", "roster", "write-serials")["serials_file"] == str(path)
    assert not any(release["duplicate"] for release in cluster.run_release()["releases"])
