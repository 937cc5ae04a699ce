"""Administrative commands that are killed, cancelled or run side by side."""

import contextlib
import functools
import itertools
import os
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from egressgate.admin import renewal, roster_changes
from egressgate.admin.roster_changes import RosterEditor
from egressgate.aggregator.config import OperatorConfig
from egressgate.cluster.local import DEFAULT_PLAN
from egressgate.errors import RefusedError, UnavailableError
from egressgate.owner.client import Owner
from egressgate.owner.signer import SignatureNeededError, read_unsigned_statement, write_detached_signature
from egressgate.provision.layout import Address, NodeSettings, VendorLayout
from egressgate.provision.organisation import Organisation
from egressgate.provision.vendor import add_shard, initialize_vendor
from egressgate.transport.config import load_config, load_signing_key, write_config
from tests.support.machines import provision_machines
from tests.support.site_log import derive_key


class ProcessKilled(BaseException):
    pass


def run_until_step(command: Callable[[], object], step_count: int) -> bool:
    """Run `command` with only its first `step_count` changes to directories. Return whether it finished."""
    steps = itertools.count()

    def take_step(change: Callable[..., object], *arguments: object, **options: object) -> object:
        if next(steps) >= step_count:
            raise ProcessKilled
        return change(*arguments, **options)

    with pytest.MonkeyPatch.context() as patch, contextlib.suppress(ProcessKilled):
        for name in ("replace", "rename", "unlink", "symlink"):
            patch.setattr(os, name, functools.partial(take_step, getattr(os, name)))
        command()
        return True
    return False


def iterate_kills(command: Callable[[], object]) -> Iterator[None]:
    """Yield after `command` was killed at each of its steps in turn."""
    for step_count in itertools.count():
        if run_until_step(command, step_count):
            assert step_count > 2
            return
        yield


def list_addresses(first_port: int, count: int = 3) -> tuple[Address, ...]:
    return tuple(Address("127.0.0.1", first_port + 3 * index) for index in range(count))


@pytest.fixture
def editor(cluster, monkeypatch):
    monkeypatch.setattr(roster_changes, "VOUCHER_LIFETIME_SECONDS", 0)
    return RosterEditor(cluster.get_config("owner"))


@pytest.fixture
def operator_file(tmp_path: Path) -> Path:
    layout = VendorLayout(
        name="vendor.example",
        witness_groups=(list_addresses(7000, 4),),
        shards=tuple(list_addresses(port) for port in (7100, 7200, 7300)),
        model_log=list_addresses(7400),
        settings=NodeSettings(runtime_root=str(tmp_path / "run")),
    )
    initialize_vendor(tmp_path / "vendor", layout)
    return tmp_path / "vendor" / "operator.toml"


@pytest.mark.parametrize("kind", ["owner", "log", "auditor"])
def test_rotation_resumes_after_a_kill_at_every_step(editor, kind):
    for _ in iterate_kills(lambda: editor.rotate_key(kind)):
        assert editor.rotate_key(kind).roster == editor.get_chain().roster


@pytest.mark.parametrize("is_key_offline", [False, True])
def test_owner_keeps_access_after_a_kill_at_every_step_of_its_revocation(cluster, editor, is_key_offline):
    key = derive_key("offline")
    if is_key_offline:
        editor.rotate_key("owner", new_owner_key=key.verifier.encode())

    def revoke_certificate() -> None:
        try:
            editor.revoke_certificate("owner")
        except SignatureNeededError as error:
            for path in error.statement_files:
                write_detached_signature(read_unsigned_statement(path), path, key)
            editor.revoke_certificate("owner")

    for _ in iterate_kills(revoke_certificate):
        assert Owner(cluster.get_config("owner")).get_policy().generation == 0
        revoke_certificate()


def test_owner_directory_from_before_a_revocation_regains_access(cluster, editor, tmp_path):
    directory = editor.organisation.directory
    shutil.copytree(directory / "owner", tmp_path / "owner")
    for _ in range(2):
        editor.revoke_certificate("owner")
    shutil.copytree(tmp_path / "owner", directory / "owner", dirs_exist_ok=True)
    (directory / "log" / "serials.json").unlink(missing_ok=True)
    assert editor.revoke_certificate("owner").roster.epoch == 3
    cluster.run_as("owner", "policy", "pause")


def test_replacement_keeps_edits_after_a_kill_at_every_step(cluster, editor):
    cluster.kill_nodes("site-0000-gate-1")
    config_file = editor.organisation.directory / "gate-1" / "node.toml"
    config_file.write_text(expected_text := f"# An edit.\n{config_file.read_text()}")
    for _ in iterate_kills(lambda: editor.replace_replica(1)):
        editor.replace_replica(1)
        assert config_file.read_text() == expected_text


@pytest.mark.parametrize("is_directory_moved", [False, True])
def test_replacement_revokes_the_certificate_of_a_cancelled_one(cluster, editor, is_directory_moved):
    cluster.kill_nodes("site-0000-gate-1")
    cancelled = editor.replace_replica(1, is_prepare_only=True).roster.replicas[1]
    editor.cancel_change()
    if is_directory_moved:
        shutil.rmtree(editor.organisation.directory / "gate-1")
    assert editor.replace_replica(1).roster.replicas[1].serial > cancelled.serial


def test_rotation_does_not_reuse_the_key_of_a_cancelled_one(editor):
    for arguments in (("replica", 1), ("log",), ("auditor",), ("owner",)):
        cancelled = editor.rotate_key(*arguments, is_prepare_only=True).roster
        editor.cancel_change()
        assert editor.rotate_key(*arguments).roster != cancelled


def test_second_replacement_is_refused_while_the_first_needs_its_key(cluster, editor):
    cluster.kill_nodes("site-0000-gate-1")
    editor.replace_replica(1, is_prepare_only=True)
    for _ in range(2):
        with pytest.raises(RefusedError, match="finish `roster replace-replica 1`"):
            editor.replace_replica(2)
        editor.cancel_change()


def test_proposal_without_a_roster_change_needs_no_retired_key(editor):
    result = editor.rotate_key("owner")
    roster = result.roster
    assert editor.set_services(roster.enrolment, roster.witnesses, "accept-proposal").index == result.index


@pytest.mark.parametrize("renew", [renewal.renew_certificates, renewal.replace_authority])
def test_renewal_waits_for_a_revocation(editor, monkeypatch, renew):
    hold_lock, reissue = Organisation.hold_lock, Organisation.reissue_client_certificate

    def reissue_beside_renewal(organisation: Organisation, *arguments):
        with pytest.raises(UnavailableError, match="another command held"):
            renew(organisation)
        return reissue(organisation, *arguments)

    monkeypatch.setattr(Organisation, "hold_lock", lambda organisation, *_: hold_lock(organisation, 0))
    monkeypatch.setattr(Organisation, "reissue_client_certificate", reissue_beside_renewal)
    assert editor.revoke_certificate("releaser").roster.epoch == 1


def test_added_shard_does_not_take_the_name_of_another(operator_file):
    config = load_config(operator_file, OperatorConfig)
    write_config(operator_file, replace(config, shards=config.shards[::2]))
    assert add_shard(operator_file, list_addresses(7500)).shard == "shard-3"
    key = load_signing_key(operator_file.parent / "shard-2-0/keys/shard.key")
    assert key.verifier.encode() == config.shards[2].key


def test_shard_is_added_once_after_a_kill_at_every_step(operator_file):
    shard_count = 3

    def add_next_shard():
        return add_shard(operator_file, list_addresses(8000 + 10 * shard_count))

    for _ in iterate_kills(add_next_shard):
        mirror = add_next_shard()
        key_files = operator_file.parent.glob(f"shard-{shard_count}-*/keys/shard.key")
        assert [load_signing_key(path).verifier.encode() for path in key_files] == [mirror.key] * 3
        shard_count += 1
        assert len(load_config(operator_file, OperatorConfig).shards) == shard_count


def test_runtime_directory_stays_absolute_beside_the_organisation(operator_file, tmp_path):
    text = (operator_file.parent / "witness-0" / "node.toml").read_text()
    assert f'runtime_directory = "{tmp_path}/run/' in text


def test_cancelled_replacement_of_a_running_member_does_not_block_another(tmp_path):
    with provision_machines(tmp_path, [DEFAULT_PLAN]) as cluster:
        cluster.restart_nodes()
        editor = RosterEditor(cluster.get_config("owner"))
        editor.replace_replica(0, is_prepare_only=True)
        editor.cancel_change()
        cluster.kill_nodes("site-0000-gate-1")
        assert editor.replace_replica(1).roster.epoch == 1


def test_directory_from_before_a_key_rotation_prepares_a_replacement_that_is_ready(cluster, editor, tmp_path):
    key_directory = editor.organisation.get_key_directory(editor.get_member(0))
    shutil.copytree(key_directory, tmp_path / "keys")
    editor.rotate_key("replica", 0)
    cluster.wait_until_ready()
    shutil.rmtree(key_directory)
    shutil.copytree(tmp_path / "keys", key_directory)
    cluster.kill_nodes("site-0000-gate-1")
    editor.replace_replica(1, is_prepare_only=True)
    cluster.start_nodes(["site-0000-gate-1"])
    cluster.wait_until_ready(60)
    assert editor.replace_replica(1).roster.epoch == 2


def test_key_file_of_another_program_does_not_fail_a_logged_roster_change(editor):
    directory = editor.organisation.default_key_directory
    (retired_file,) = directory.glob("owner-*.key")
    (path := directory / "client.key").write_text("another program's key")
    assert editor.rotate_key("owner").roster == editor.get_chain().roster
    assert path.exists() and not retired_file.exists()
    path.unlink()
