"""A gate and a model log that misuse all of their real keys, against real witnesses, shards and auditors."""

import asyncio
import json
import random
import shutil
from contextlib import AsyncExitStack

import msgspec
import pytest

from egressgate.api import shard, witness
from egressgate.audit.bundles.records import LeafRecord
from egressgate.audit.config import AuditorConfig
from egressgate.errors import VerificationError
from egressgate.gate.config import GateConfig
from egressgate.ledger.log_state import Leaf
from egressgate.modellog.config import ModelLogConfig
from egressgate.tlog.keys import KeyType, parse_verifier_key
from egressgate.tlog.merkle import build_consistency_proof
from egressgate.tlog.witness_protocol import AddCheckpoint
from egressgate.transport.config import load_config, load_signing_keys
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.http_server import serve_http
from egressgate.transport.interfaces import Request
from egressgate.transport.signed import Credentials
from egressgate.transport.tls import create_server_context
from tests.support.audit_site import GATE_URLS, MODEL_URL, FakeSite, LogView, ModelLogBuilder
from tests.support.cluster import TODAY, run_cli
from tests.support.site_log import SiteLogBuilder

GATE, MODEL_LOG = "site-0000-gate", "model-log"


def load_node_configs(cluster, group):
    config_type = GateConfig if group == GATE else ModelLogConfig
    return [
        load_config(cluster.get_node(name).config_file, config_type) for name in cluster.list_members(group)
    ]


def export_lines(cluster, directory):
    cluster.run_as("auditor", "audit", "--export", directory / "bundle")
    return (directory / "bundle").read_bytes().splitlines()


def select_records(lines, record_type):
    return [record for record in map(json.loads, lines) if record["type"] == record_type]


def create_signer(cluster, group, genesis_entry):
    """Return a builder of the group's log that holds its log key and every replica key."""
    keys = [
        key for config in load_node_configs(cluster, group) for key in load_signing_keys(config.key_directory)
    ]
    signer = SiteLogBuilder()
    signer.log_key = next(key for key in keys if key.verifier.key_type == KeyType.ED25519)
    signer.replica_keys = [key for key in keys if key.verifier.key_type == KeyType.COSIGNATURE]
    signer.witness_keys = []
    signer.start_log((json.loads(genesis_entry)["roster"],))
    return signer


def copy_site_log(cluster, lines):
    records = [
        msgspec.json.decode(line, type=LeafRecord) for line in lines if line.startswith(b'{"type":"leaf"')
    ]
    log = create_signer(cluster, GATE, bytes(records[0].entry))
    for record in records[1:]:
        log.append_leaf(Leaf(bytes(record.entry), record.payload))
    log.time_seconds = log.ledger.time
    return log


def run_against_impostor(cluster, group, router, *arguments, expected_exit_code=1):
    """Run an auditor's command while `router` answers at the group's addresses, with its certificates."""
    cluster.kill_nodes(*cluster.list_members(group))
    configs = load_node_configs(cluster, group)

    async def serve_and_run():
        async with AsyncExitStack() as stack:
            for config in configs:
                context = create_server_context(config.tls, require_client_certificate=False)
                await stack.enter_async_context(serve_http(config.listen, router, context))
            return await asyncio.to_thread(
                cluster.run_as, "auditor", *arguments, expected_exit_code=expected_exit_code
            )

    return asyncio.run(serve_and_run())


def check_fork_evidence(cluster, report, log_name, *, is_witnessed):
    (path,) = {finding["evidence_file"] for finding in report["violations"] if finding["check"] == "fork"}
    cluster.stop_nodes()
    exit_code, check = (1, "fork") if is_witnessed else (75, "unwitnessed-branch")
    verdict = run_cli(
        "verify", path, "--trust", cluster.get_config("trust"), "--json", expected_exit_code=exit_code
    ).json
    (finding,) = verdict["violations"] + verdict["warnings"]
    assert (finding["check"], finding["detail"].startswith(f"the {log_name} log")) == (check, True)


async def submit_hidden_branch(config, branch, shared_size, real_size):
    """Return the witnesses' HTTP statuses, after checking that the shard refuses the branch."""
    chain, note = branch.ledger.chain, branch.sign_checkpoint()
    async with create_outbound_client(config.outbound) as http:
        statuses = []
        for member in chain.roster.witnesses:
            for old_size in (shared_size, real_size):
                proof = build_consistency_proof(old_size, branch.tree.size, branch.tree.read_subtree)
                body, headers = (
                    AddCheckpoint(old_size, proof, note).encode(),
                    {witness.ROSTER_EPOCH_HEADER: "0"},
                )
                response = await http.send_request(
                    member.url, Request("POST", "/add-checkpoint", body, headers), 30
                )
                statuses.append(response.status)
        mirror = chain.enrolment.mirror
        credentials = Credentials(
            branch.replica_keys[0], mirror.shard, parse_verifier_key(mirror.key), random.Random(0)
        )
        delivery = shard.Delivery(
            roster_notes=chain.notes, generation=0, start=0, leaves=branch.leaves, checkpoint=note
        )
        with pytest.raises(VerificationError):
            await GroupClient(http, mirror.urls, credentials).call(shard.DELIVER, delivery, 30)
    return statuses


@pytest.mark.parametrize("has_audited_before", [True, False])
def test_gate_with_all_its_keys_cannot_deliver_or_show_a_second_history(
    cluster, tmp_path, has_audited_before
):
    cluster.run_release(3)
    branch = copy_site_log(cluster, export_lines(cluster, tmp_path))
    shared_size = branch.tree.size
    cluster.run_release(2)
    honest = cluster.run_as("auditor", "audit")
    config = load_config(cluster.get_config("auditor"), AuditorConfig)
    if not has_audited_before:
        shutil.rmtree(config.state_directory)
    for day in (TODAY.day - 1, TODAY.day):
        branch.append_night(TODAY.replace(day=day))

    statuses = asyncio.run(submit_hidden_branch(config, branch, shared_size, honest["tree_size"]))
    assert set(statuses) <= {200, 409, 422}
    assert statuses.count(200) <= 1  # Only a witness that the real checkpoint has not reached can cosign.

    report = run_against_impostor(cluster, GATE, FakeSite(tmp_path, branch).routers[GATE_URLS[0]], "audit")
    assert (report["state"], report["root_hash"]) == ("violation", honest["root_hash"])
    check_fork_evidence(cluster, report, "site", is_witnessed=False)


def test_withholding_gate_is_exposed_and_the_hidden_releases_are_listed(cluster, tmp_path):
    cluster.run_release(1)
    lines = export_lines(cluster, tmp_path)
    impostor = FakeSite(tmp_path, log := copy_site_log(cluster, lines))
    (checkpoint,) = select_records(lines, "checkpoint")
    impostor.gate[0] = LogView(log.leaves, checkpoint["note"].encode(), log.ledger.roster_notes)
    hidden = cluster.run_release(0)["releases"]

    report = run_against_impostor(
        cluster, GATE, impostor.routers[GATE_URLS[0]], "audit", expected_exit_code=75
    )
    assert (report["verdict"], report["is_site_log_current"]) == ("incomplete", False)
    assert "stale-view" in [finding["check"] for finding in report["warnings"]]
    assert [row["payload_sha256"] for row in report["releases"][2:]] == [
        row["payload_sha256"] for row in hidden
    ]


@pytest.mark.parametrize("has_stolen_witness_keys", [False, True])
def test_model_log_cannot_give_one_site_a_private_version(cluster, tmp_path, has_stolen_witness_keys):
    cluster.run_release()
    lines = export_lines(cluster, tmp_path)
    cluster.run_as("operator", "model", "merge", "--label", "public")
    signer = create_signer(cluster, MODEL_LOG, select_records(lines, "model-entry")[0]["entry"])
    if has_stolen_witness_keys:
        directories = (
            node.config_file.parent / "keys" for node in cluster.get_status() if node.role == "witness"
        )
        signer.witness_keys = [key for directory in directories for key in load_signing_keys(directory)]
    impostor = FakeSite(tmp_path, copy_site_log(cluster, lines), ModelLogBuilder(signer))
    impostor.merge_version("private")

    pull = ("model", "pull", "--output", tmp_path / "model")
    error = run_against_impostor(cluster, MODEL_LOG, impostor.routers[MODEL_URL], *pull)["error"]
    assert error["check"] == ("fork" if has_stolen_witness_keys else "witness-quorum")
    assert not (tmp_path / "model").exists()

    cluster.start_nodes(cluster.list_members(MODEL_LOG))
    cluster.wait_for_leader(MODEL_LOG)
    cluster.run_as("auditor", "audit", expected_exit_code=1 if has_stolen_witness_keys else 0)
    check_fork_evidence(
        cluster,
        run_against_impostor(cluster, MODEL_LOG, impostor.routers[MODEL_URL], "audit"),
        "model",
        is_witnessed=has_stolen_witness_keys,
    )
