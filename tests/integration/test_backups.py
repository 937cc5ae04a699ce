"""The commands in docs/backups.md, run as written, and `node backup` on running clusters."""

import datetime
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tarfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import tomli_w

from egressgate.admin.backup import writer
from egressgate.admin.backup.contents import NodeContents
from egressgate.admin.backup.node_identity import load_node
from egressgate.admin.backup.output_files import describe_omission, read_earlier_manifest
from egressgate.admin.backup.verifier import verify_backup
from egressgate.errors import InputError, VerificationError
from egressgate.storage.log_file import SLOT_SIZE_BYTES
from tests.support.cluster import SITE, TODAY, run_cli, wait_until

MANUAL = Path(__file__).parents[2] / "docs" / "backups.md"
GATE, SHARD, MODEL_LOG, WITNESS = NODE_NAMES = (f"{SITE}-gate-0", "shard-0-0", "model-log-0", "witness-0")
DIMENSION = 2**16  # Payloads and models of this size are files.
PLAN_TOML = f"""privacy_unit = "contract_id"
[[query]]
name = "adapter"
kind = "vector_sum"
column = "gradient"
clip_norm = 1
tensors = {{ weights = [{DIMENSION}] }}
"""


def test_backups_restore_a_fleet_that_lost_every_log_mirror_and_key(cluster):
    save_data, restore_data, recover_logs, save_keys, restore_keys = re.findall(
        r"```sh\n(.*?)```", MANUAL.read_text(), re.S
    )

    def run_script(script, name=SHARD):
        """The manual's paths are relative to each machine's own directory."""
        script = re.sub(r"acme(?!\.tar)", f"sites/{SITE}", script)
        script = script.replace(SHARD, str(cluster.get_node(name).config_file.parent))
        environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
        subprocess.run(["bash", "-ec", script], cwd=cluster.directory, env=environment, check=True)

    releases = cluster.run_release(1)["releases"]
    version = cluster.run_as("operator", "model", "merge", "--label", "first")
    run_script(save_keys)
    wait_until(lambda: cluster.read_metrics(MODEL_LOG)["model_version"] == 1)
    wait_until(lambda: cluster.read_metrics(GATE)["log_delivered_size"] > releases[-1]["index"])
    for name in (MODEL_LOG, GATE):
        run_script(save_data, name)

    names = [
        name for group in ("model-log", "shard-0", f"{SITE}-gate") for name in cluster.list_members(group)
    ]
    cluster.erase_disks(*names)
    for name in (MODEL_LOG, GATE):
        run_script(restore_data, name)
    cluster.start_nodes(names)
    wait_until(lambda: cluster.read_metrics(GATE)["is_awaiting_recovery"] == 1)
    run_script(recover_logs)
    wait_until(lambda: cluster.read_metrics(GATE)["is_awaiting_recovery"] == 0)
    for path in ("vendor/registry", "vendor/enrolment", "vendor/operator", f"sites/{SITE}/owner"):
        shutil.rmtree(cluster.directory / path)
    run_script(restore_keys)

    assert cluster.run_release(1)["releases"] == [release | {"duplicate": True} for release in releases]
    cluster.run_release()
    assert cluster.run_as("operator", "model", "verify")["model_sha256"] == version["model_sha256"]
    cluster.run_as("operator", "model", "merge", "--label", "second")
    cluster.run_as("owner", "policy", "pause")
    assert [row["model_version"] for row in cluster.run_as("auditor", "audit")["releases"]] == [1, 1, 2, 2]


def approve_adapter_plan(cluster):
    (plan_file := cluster.directory / "adapter.toml").write_text(PLAN_TOML)
    cluster.run_as("owner", "policy", "approve-plan", plan_file, "--yes")
    (cluster.directory / "rows.jsonl").write_text(f'{{"contract_id": "c", "gradient": {[1] * DIMENSION}}}\n')


def release_adapter(cluster, age_days):
    window = TODAY - datetime.timedelta(days=age_days)
    cluster.run_as("releaser", "release", cluster.directory / "rows.jsonl", "--window", window)


def list_payload_files(node):
    return sorted(path for path in node.data_dir.glob("payloads*/*") if not path.suffix)


def extract_backup(node, file):
    shutil.rmtree(node.data_dir, ignore_errors=True)
    subprocess.run(["tar", "-xf", file, "-C", node.data_dir.parent], check=True)


def flip_bit(path, offset):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def test_backup_restores_a_departed_sites_releases_until_they_are_erased(cluster, tmp_path, monkeypatch):
    shard, names, file = cluster.get_node(SHARD), cluster.list_members("shard-0"), tmp_path / "shard.tar"
    nodes = [cluster.get_node(name) for name in NODE_NAMES]

    def run_load():
        approve_adapter_plan(cluster)
        release_adapter(cluster, 3)
        cluster.run_as("operator", "model", "merge", "--label", "first")
        release_adapter(cluster, 2)
        release_adapter(cluster, 1)

    def restore_shard():
        cluster.erase_disks(*names)
        extract_backup(shard, file)
        cluster.start_nodes(names)

    with ThreadPoolExecutor() as pool:
        load = pool.submit(run_load)
        while not load.done():
            for node in nodes:
                summary = writer.write_backup(node.config_file, tmp_path / node.name, 60)
                assert summary.ok and verify_backup(summary.file, node.config_file) == summary
        load.result()
    wait_until(lambda: len(list_payload_files(nodes[0])) == 3)
    site_names = {path.name for path in list_payload_files(nodes[0])}
    wait_until(lambda: site_names < {path.name for path in list_payload_files(shard)})
    cluster.run_as("owner", "site", "close", "--confirm", SITE, "--export", tmp_path / "final.jsonl")
    cluster.erase_disks(*cluster.list_members(f"{SITE}-gate"))
    run_cli("node", "backup", "--output", file, "--config", shard.config_file)
    assert file.stat().st_mode & 0o777 == 0o600

    restore_shard()
    assert cluster.run_as("operator", "model", "merge", "--label", "second")["release_count"] == 2
    for version in (1, 2):
        cluster.run_as("operator", "model", "verify", version)

    def wait_for_erasure():
        wait_until(lambda: cluster.read_metrics(SHARD)["shard_compactions_total"])
        wait_until(lambda: site_names.isdisjoint(path.name for path in list_payload_files(shard)))

    def erase_before_copy(archive, directory, contents, file_names):
        monkeypatch.undo()
        file_names = list(file_names)
        cluster.run_as("operator", "vendor", "remove-site", SITE, "--erase")
        wait_for_erasure()
        return writer._copy_payload_files(archive, directory, contents, file_names)

    monkeypatch.setattr(writer, "_copy_payload_files", erase_before_copy)
    summary = writer.write_backup(shard.config_file, tmp_path / "erased.tar", 60)
    assert verify_backup(summary.file, None).ok
    assert summary.payload_file_count == len(list_payload_files(shard))
    restore_shard()
    wait_for_erasure()


@pytest.fixture(scope="module")
def idle_cluster(create_module_cluster):
    cluster = create_module_cluster()
    approve_adapter_plan(cluster)
    release_adapter(cluster, 1)
    cluster.run_as("operator", "model", "merge", "--label", "first")
    wait_until(lambda: cluster.read_metrics(MODEL_LOG)["model_version"] == 1)
    wait_until(lambda: all(list_payload_files(cluster.get_node(name)) for name in NODE_NAMES[:3]))
    return cluster


@pytest.fixture
def copy_node(idle_cluster, tmp_path):
    """Return a function that writes `backup.tar` and a stopped copy of a node, and returns its config."""

    def copy_node(name):
        source, directory = idle_cluster.get_node(name).config_file, tmp_path / name
        assert writer.write_backup(source, tmp_path / "backup.tar", 60).ok
        config = tomllib.loads(source.read_text())
        idle_cluster.signal_node(name, signal.SIGSTOP)
        try:
            shutil.copytree(source.parent, directory)
            shutil.copytree(config["runtime_directory"], directory / "run")
        finally:
            idle_cluster.signal_node(name, signal.SIGCONT)
        changes = {
            "runtime_directory": str(directory / "run"),
            "listen": "{}:{}".format(*closed.getsockname()),
        }
        (directory / source.name).write_text(tomli_w.dumps(config | changes))
        return directory / source.name

    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        yield copy_node


@pytest.mark.parametrize("name", NODE_NAMES[:3])
@pytest.mark.parametrize("damage", ["deleted file", "damaged file", "middle record", "last record"])
def test_backup_of_a_damaged_node_keeps_the_earlier_backup(copy_node, tmp_path, name, damage):
    config_file, file = copy_node(name), tmp_path / "backup.tar"
    earlier_content, directory = file.read_bytes(), config_file.with_name("data")
    payload_file, log_file = next(directory.glob("payloads*/*")), next(directory.glob("*.log"))
    if damage == "deleted file":
        payload_file.unlink()
    elif damage == "damaged file":
        flip_bit(payload_file, 7)
    else:
        flip_bit(log_file, log_file.stat().st_size // (2 if damage == "middle record" else 1) - 1)

    summary = writer.write_backup(config_file, file, 0.01)

    assert (summary.ok, summary.file.name) == (False, "backup.tar.incomplete")
    assert (payload_file.name if "file" in damage else "log is damaged") in summary.problems[0]
    assert file.read_bytes() == earlier_content
    assert verify_backup(summary.file, config_file).problems[0] == summary.problems[0]


def test_log_that_is_truncated_during_the_backup_is_read_again(copy_node, tmp_path, monkeypatch):
    config_file = copy_node(GATE)

    def truncate_log(directory, *arguments):
        monkeypatch.undo()
        os.truncate(directory / "raft.index", SLOT_SIZE_BYTES)
        os.truncate(
            log_file := directory / "raft.log", log_file.stat().st_size // 2
        )  # It ends in a torn entry.
        return writer._wait_for_files(directory, *arguments)

    monkeypatch.setattr(writer, "_wait_for_files", truncate_log)
    summary = writer.write_backup(config_file, tmp_path / "short.tar", 60)
    assert summary.log_sizes and verify_backup(summary.file, config_file) == summary
    assert [problem.partition(":")[0] for problem in summary.problems] == ["the node is unverified"]
    arguments = ("--output", tmp_path / "backup.tar", "--config", config_file, "--json")
    assert "entries of" in run_cli("node", "backup", *arguments, expected_exit_code=75).json["problems"][1]


def test_backup_between_the_renames_of_a_compaction_has_the_new_index(copy_node, tmp_path):
    config_file = copy_node(SHARD)
    index_file = config_file.with_name("data") / "mirrors.index"
    content = index_file.rename(index_file.with_name("mirrors.index.new")).read_bytes()
    index_file.write_bytes(2 * content)
    assert writer.write_backup(config_file, file := tmp_path / "backup.tar", 60).ok
    assert subprocess.check_output(["tar", "-xOf", file, "data/mirrors.index"]) == content


def test_verification_detects_any_changed_or_missing_bytes(copy_node, idle_cluster, tmp_path):
    copy_node(SHARD)
    file = tmp_path / "backup.tar"
    for name in (GATE, "shard-0-1"):
        arguments = (file, "--config", idle_cluster.get_node(name).config_file, "--json")
        assert (
            run_cli("node", "verify-backup", *arguments, expected_exit_code=1).json["error"]["check"]
            == "backup-node"
        )
    with tarfile.open(file) as archive:
        members = archive.getmembers()
    payload_name = next(each.name for each in members if each.isfile() and "payloads" in each.name)
    subprocess.run(["tar", "--delete", "-f", shutil.copy(file, tmp_path / "copy"), payload_name], check=True)
    with pytest.raises(VerificationError, match=f"lacks {payload_name.removeprefix('data/')}"):
        verify_backup(tmp_path / "copy", None)
    offsets = {file.stat().st_size - 1}
    for member in members:
        end_offset = member.offset_data + member.size
        offsets |= {
            *range(member.offset, member.offset_data, 31),
            member.offset_data,
            end_offset - 1,
            end_offset,
        }
    for offset in offsets:
        flip_bit(file, offset)
        with pytest.raises(VerificationError):
            verify_backup(file, None)
        flip_bit(file, offset)
    assert verify_backup(file, None).ok
    for offset in sorted(offsets, reverse=True):
        os.truncate(file, offset)
        with pytest.raises(VerificationError):
            verify_backup(file, None)


def test_backup_refuses_a_wrong_source_or_output(copy_node, idle_cluster, tmp_path):
    config_file, file = copy_node(GATE), tmp_path / "backup.tar"
    directory, content = config_file.with_name("data"), file.read_bytes()
    with pytest.raises(InputError, match="is a backup of gate"):
        writer.write_backup(idle_cluster.get_node(SHARD).config_file, file, 60)
    with pytest.raises(InputError, match="inside data_directory"):
        writer.write_backup(config_file, directory / "raft.log", 60)
    (directory / "backup-header").touch()
    with pytest.raises(InputError, match="only a part"):
        writer.write_backup(config_file, file, 60)
    shutil.copy(idle_cluster.get_node(SHARD).data_dir / "identity", directory)
    with pytest.raises(InputError, match="belongs to shard"):
        writer.write_backup(config_file, file, 60)
    shutil.rmtree(directory)
    with pytest.raises(InputError, match="holds no state"):
        writer.write_backup(config_file, file, 60)
    assert file.read_bytes() == content


def test_backup_replaces_only_an_empty_file_or_a_readable_backup(copy_node, tmp_path):
    config_file, file = copy_node(SHARD), tmp_path / "backup.tar"
    os.truncate(file, file.stat().st_size - 1)  # `tar` still extracts every member.
    for output in (config_file.with_name("keys") / "shard.key", config_file, file):
        content = output.read_bytes()
        with pytest.raises(InputError, match="is not a readable backup"):
            writer.write_backup(config_file, output, 60)
        assert output.read_bytes() == content
    os.truncate(file, 0)
    assert writer.write_backup(config_file, file, 60).ok


def test_node_that_is_restored_within_one_boot_is_unverified(idle_cluster, tmp_path):
    """Each backup has all that its stopped node ever stored, so it matches the marker."""
    cluster, nodes = idle_cluster, [idle_cluster.get_node(name) for name in NODE_NAMES]
    metric_names = {GATE: "raft_is_verified", MODEL_LOG: "raft_is_verified", SHARD: "shard_is_verified"}
    marker_files = [
        Path(cluster.topology.select_by_name([name])[0].runtime_directory) / "marker" for name in NODE_NAMES
    ]
    cluster.kill_nodes(*(all_names := [node.name for node in cluster.nodes]))
    witness_marker_id = json.loads(marker_files[3].read_bytes().splitlines()[-1])["marker_id"]
    for node in nodes:
        extract_backup(node, writer.write_backup(node.config_file, tmp_path / node.name, 60).file)
    (nodes[0].data_dir / "backup-manifest").unlink()
    refusal = run_cli("gate", "serve", "--config", nodes[0].config_file, expected_exit_code=2)
    assert "only a part of a backup" in refusal.stderr
    extract_backup(nodes[0], tmp_path / GATE)
    assert all(file.exists() for file in marker_files)

    cluster.start_nodes(NODE_NAMES)
    assert not any(file.exists() for file in marker_files[:3])
    wait_until(lambda: marker_files[3].exists() and witness_marker_id not in marker_files[3].read_text())
    assert not any(cluster.read_metrics(name)[metric] for name, metric in metric_names.items())
    cluster.start_nodes([name for name in all_names if name not in NODE_NAMES])
    wait_until(lambda: all(cluster.read_metrics(name)[metric] for name, metric in metric_names.items()))


def run_backup(cluster, name, file, expected_exit_code=0, timeout_seconds=60):
    options = "--output", file, "--timeout", timeout_seconds, "--config", cluster.get_node(name).config_file
    return run_cli("node", "backup", *options, "--json", expected_exit_code=expected_exit_code).json


@pytest.mark.parametrize("name", NODE_NAMES[:3])
def test_backup_is_complete_only_in_the_states_that_restore_the_group(cluster, tmp_path, name):
    names = cluster.list_members(name.removesuffix("-0"))

    def require_incomplete_backup(state):
        summary = run_backup(cluster, name, tmp_path / state, expected_exit_code=75, timeout_seconds=1)
        assert not (tmp_path / state).exists()
        assert verify_backup(Path(summary["file"]), None).problems == summary["problems"]

    approve_adapter_plan(cluster)
    release_adapter(cluster, 2)
    cluster.run_as("operator", "model", "merge", "--label", "first")
    assert run_backup(cluster, name, tmp_path / "running")["warnings"] == []
    cluster.kill_nodes(name)
    assert "newer entries" in run_backup(cluster, name, tmp_path / "stopped")["warnings"][0]

    release_adapter(cluster, 1)
    version = cluster.run_as("operator", "model", "merge", "--label", "second")
    expected_sizes = run_backup(cluster, names[1], tmp_path / "peer")["log_sizes"]
    cluster.kill_nodes(*names[1:])
    cluster.start_nodes([name])
    require_incomplete_backup("behind")
    cluster.erase_disks(name)
    cluster.start_nodes([name])
    require_incomplete_backup("emptied")
    cluster.kill_nodes(name)
    require_incomplete_backup("emptied and stopped")
    cluster.start_nodes(names)
    file = tmp_path / "caught-up"
    assert run_backup(cluster, name, file)["log_sizes"] == expected_sizes

    cluster.erase_disks(*names)
    extract_backup(cluster.get_node(name), file)
    require_incomplete_backup("extracted")
    cluster.start_nodes(names)
    cluster.run_as("operator", "model", "recover")
    cluster.run_as("owner", "gate", "recover")
    assert run_backup(cluster, names[2], file)["log_sizes"] == expected_sizes
    assert cluster.run_as("operator", "model", "verify")["model_sha256"] == version["model_sha256"]


@pytest.mark.parametrize("name", [GATE, MODEL_LOG])
def test_backup_of_a_refilled_log_needs_its_recovery_and_its_files(cluster, tmp_path, name):
    approve_adapter_plan(cluster)
    release_adapter(cluster, 1)
    cluster.run_as("operator", "model", "merge", "--label", "first")
    cluster.erase_disks(*(names := cluster.list_members(name.removesuffix("-0"))))
    cluster.start_nodes(names)
    run_backup(cluster, name, file := tmp_path / "backup.tar", expected_exit_code=75, timeout_seconds=5)
    cluster.run_as(*(("owner", "gate") if name == GATE else ("operator", "model")), "recover")
    run_backup(cluster, name, file)
    cluster.kill_nodes(name)
    (payload_file := list_payload_files(cluster.get_node(name))[0]).unlink()
    summary = run_backup(cluster, name, tmp_path / "new.tar", expected_exit_code=75, timeout_seconds=1)
    assert summary["missing_files"] == [f"payloads/{payload_file.name}"]


@pytest.mark.parametrize("name", [GATE, WITNESS])
def test_backup_reports_a_damaged_line_and_no_torn_one(copy_node, tmp_path, name):
    config_file, file = copy_node(name), tmp_path / "backup.tar"
    path = config_file.with_name("data") / ("send-journal" if name == GATE else "witness.jsonl")
    content = path.read_bytes().rpartition(b"\n")[0] + b"\n"
    path.write_bytes(content + content[:20])
    assert writer.write_backup(config_file, file, 60).ok
    flip_bit(path, content.index(b"\n") + 40)
    summary = writer.write_backup(config_file, file, 60)
    assert (
        summary.problems
        == verify_backup(summary.file, None).problems
        == [f"{path.name} is damaged at line 2"]
    )
    assert content in file.read_bytes()


def test_incomplete_backup_replaces_no_incomplete_one_that_has_more(copy_node, tmp_path):
    config_file, file = copy_node(SHARD), tmp_path / "daily.tar"
    first_file, second_file = sorted(config_file.parent.glob("data/payloads*/*"))[:2]
    first_file.rename(tmp_path / "first")
    assert writer.write_backup(config_file, file, 0.01).file.name == "daily.tar.incomplete"
    second_file.rename(tmp_path / "second")
    for _ in range(2):
        assert writer.write_backup(config_file, file, 0.01).file.name == "daily.tar.incomplete-2"
    assert len(verify_backup(tmp_path / "daily.tar.incomplete", None).missing_files) == 1
    (tmp_path / "first").rename(first_file)
    (tmp_path / "second").rename(second_file)
    assert writer.write_backup(config_file, file, 60).ok
    assert list(tmp_path.glob("daily*")) == [file]


def test_concurrent_backup_cannot_publish_an_incomplete_copy(copy_node, tmp_path, monkeypatch):
    """The damaged replica's command runs at the first rename of the intact one's."""
    damaged_config, config_file, file = copy_node("shard-0-1"), copy_node(SHARD), tmp_path / "backup.tar"
    flip_bit(next(damaged_config.parent.glob("data/payloads*/*")), 7)
    replace_file, futures = Path.replace, []

    def replace_and_start_backup(source, target):
        monkeypatch.undo()
        replace_file(source, target)
        futures.append(pool.submit(writer.write_backup, damaged_config, file, 0.01))
        if target != file:
            futures[0].result()

    monkeypatch.setattr(Path, "replace", replace_and_start_backup)
    with ThreadPoolExecutor() as pool:
        assert writer.write_backup(config_file, file, 60).ok
    assert verify_backup(file, None).ok and not futures[0].result().ok


def test_shard_backup_has_no_erased_payload(cluster, tmp_path):
    cluster.run_release(1)
    run_backup(cluster, SHARD, tmp_path / "before.tar")
    cluster.kill_nodes(SHARD)
    cluster.run_as("owner", "policy", "erase", "--all", "--yes")
    # The replica catches up, and cannot rewrite its log.
    script = (
        "import sys; from egressgate.shard import log_rewrite; log_rewrite.MIN_FREE_BYTES = 2**62;"
        "from egressgate.cli.main import run_cli; run_cli()"
    )
    config_file = cluster.get_node(SHARD).config_file
    with subprocess.Popen(
        [sys.executable, "-c", script, "aggregator", "serve", "--config", config_file]
    ) as node:

        def list_problems():
            return writer.write_backup(config_file, tmp_path / "running.tar", 0.01).problems

        try:
            wait_until(lambda: any("has erased payloads" in problem for problem in list_problems()))
        finally:
            node.kill()
    summary = run_backup(cluster, SHARD, file := tmp_path / "after.tar", expected_exit_code=75)
    assert "has erased payloads" in summary["problems"][0]
    cluster.start_nodes([SHARD])
    run_backup(cluster, SHARD, file)
    assert list(tmp_path.glob("after*")) == [file]


def test_repaired_record_and_undelivered_file_leave_a_shards_backup_complete(cluster, tmp_path):
    approve_adapter_plan(cluster)
    release_adapter(cluster, 1)
    names, file = cluster.list_members("shard-0"), tmp_path / "shard.tar"
    *_, expected_sizes = (run_backup(cluster, name, file)["log_sizes"] for name in names)
    cluster.kill_nodes(*names, *cluster.list_members(f"{SITE}-gate"))
    for name in names:
        list_payload_files(cluster.get_node(name))[0].unlink()
    directory = cluster.get_node(SHARD).data_dir
    flip_bit(directory / "mirrors.log", 200)
    for path in directory.glob("derived.sqlite*"):
        path.unlink()
    cluster.start_nodes(names)

    summary = run_backup(cluster, SHARD, tmp_path / "new.tar", timeout_seconds=20)
    assert cluster.read_metrics(SHARD)["shard_damaged_records"] == 1
    assert summary["log_sizes"] == expected_sizes and SITE in summary["warnings"][0]
    assert verify_backup(tmp_path / "new.tar", None).warnings == summary["warnings"]
    (problem,) = run_backup(cluster, SHARD, file, expected_exit_code=75, timeout_seconds=1)["problems"]
    assert "lacks the payload file" in problem

    (directory / summary["missing_files"][0]).write_bytes(b"damaged")
    summary = run_backup(cluster, SHARD, tmp_path / "new.tar", expected_exit_code=75, timeout_seconds=1)
    assert "missing or damaged" in summary["problems"][0]


def test_model_log_recovers_roster_changes_that_its_backups_precede(cluster, tmp_path):
    cluster.run_release(1)
    cluster.run_as("operator", "model", "merge", "--label", "first")
    for name in (MODEL_LOG, SHARD):
        run_backup(cluster, name, tmp_path / name)
    cluster.run_as("operator", "roster", "revoke-certificate", "operator")
    cluster.run_as("operator", "roster", "rotate-key", "log")
    cluster.run_as("auditor", "audit")
    cluster.erase_disks(*(names := [*cluster.list_members("model-log"), *cluster.list_members("shard-0")]))
    for name in (MODEL_LOG, SHARD):
        extract_backup(cluster.get_node(name), tmp_path / name)
    cluster.start_nodes(names)

    assert cluster.run_as("operator", "model", "recover")["refilled_count"] == 4
    cluster.run_release()
    assert cluster.run_as("operator", "model", "merge", "--label", "second")["release_count"] == 2
    assert cluster.run_as("auditor", "audit")["ok"]


@pytest.mark.parametrize("directory_name", ["vendor", "acme"])
def test_manuals_backup_of_a_directory_holds_every_lock(idle_cluster, directory_name):
    idle_cluster.run_as(
        "operator" if directory_name == "vendor" else "owner",
        "roster",
        "revoke-certificate",
        "operator" if directory_name == "vendor" else "auditor",
    )
    directory = idle_cluster.directory / ("vendor" if directory_name == "vendor" else f"sites/{SITE}")
    expected = [f"{directory_name}/{path.relative_to(directory)}" for path in sorted(directory.rglob("lock"))]
    assert re.findall(rf"flock ({directory_name}/\S+)", MANUAL.read_text()) == expected


def test_shard_backup_needs_a_file_that_a_silent_replica_may_have(cluster, tmp_path):
    approve_adapter_plan(cluster)
    names = cluster.list_members("shard-0")
    cluster.kill_nodes(names[2])
    release_adapter(cluster, 1)
    cluster.kill_nodes(*names[:2], *cluster.list_members(f"{SITE}-gate"))
    (payload_file,) = list_payload_files(cluster.get_node(SHARD))
    payload_file.unlink()
    cluster.start_nodes([SHARD, names[2]])

    summary = run_backup(cluster, SHARD, file := tmp_path / "shard.tar", 75, timeout_seconds=4)
    assert payload_file.name in summary["problems"][0]
    cluster.start_nodes([names[1]])
    assert run_backup(cluster, SHARD, file)["payload_file_count"] == 1


def test_incomplete_shard_backup_keeps_what_follows_a_damaged_record(cluster, tmp_path):
    """The site's later records do not fit after the damage, and the model log's do."""
    file, node = tmp_path / "shard.tar", cluster.get_node(SHARD)
    cluster.run_release(3)
    last_window = TODAY - datetime.timedelta(days=3)
    cluster.run_as("owner", "policy", "erase", "--from", last_window, "--to", last_window, "--yes")
    run_backup(cluster, SHARD, tmp_path / "compacted.tar")
    damage_offset = (node.data_dir / "mirrors.log").stat().st_size + 200
    approve_adapter_plan(cluster)
    release_adapter(cluster, 1)
    cluster.run_as("operator", "model", "merge", "--label", "first")
    intact = run_backup(cluster, SHARD, intact_file := tmp_path / "intact.tar")
    cluster.kill_nodes(SHARD)
    flip_bit(node.data_dir / "mirrors.log", damage_offset)

    summary = run_backup(cluster, SHARD, file, expected_exit_code=75, timeout_seconds=1)
    assert summary["payload_file_count"] == intact["payload_file_count"]
    (model_origin,) = (origin for origin in intact["log_sizes"] if SITE not in origin)
    assert summary["log_sizes"][model_origin] == intact["log_sizes"][model_origin]

    manifest = read_earlier_manifest(
        Path(summary["file"]), identity := load_node(node.config_file)[1].identity
    )
    contents = NodeContents(log_sizes=intact["log_sizes"])
    digests = read_earlier_manifest(intact_file, identity).digests
    assert describe_omission(file, manifest, contents, digests) is None
    assert "lacks the payload file" in describe_omission(file, manifest, contents, {})
