"""The files that a public URL and a move produce. No node runs."""

import contextlib
import functools
import io
import random
import shutil
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from egressgate.admin import moves, renewal
from egressgate.admin.public_url import set_public_url
from egressgate.admin.replacement import write_replacement
from egressgate.admin.retirement import NodeFilesConfig, retire_node
from egressgate.admin.roster_changes import RosterEditor
from egressgate.admin.vendor_witnesses import replace_witness
from egressgate.aggregator.config import OperatorConfig
from egressgate.cli import node as node_commands
from egressgate.cli.node import describe_steps
from egressgate.cluster.local import DEFAULT_PLAN
from egressgate.cluster.provisioning import SiteDefinition, provision_cluster
from egressgate.errors import InputError, RefusedError
from egressgate.gate.config import GateConfig
from egressgate.modellog.config import ModelLogConfig
from egressgate.owner.policy import build_budget
from egressgate.provision.layout import NodeSettings, SiteLayout, VendorLayout
from egressgate.provision.organisation import Organisation
from egressgate.provision.site import load_site_record
from egressgate.provision.vendor import add_shard, initialize_vendor, load_vendor_record
from egressgate.shard.config import ShardConfig
from egressgate.transport import certificates
from egressgate.transport.config import load_config
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.retirement_code import add_destroyed_code, read_destroyed_codes
from egressgate.witness.config import WitnessConfig
from tests.integration.test_interrupted_commands import iterate_kills
from tests.support.cluster import run_cli
from tests.support.machines import allocate_addresses

PUBLIC_URL = "https://gate.vendor.example"


def provision_directories(directory: Path, public_url: str | None) -> tuple[Path, Path]:
    """Return `operator.toml` and `owner.toml`."""
    vendor = VendorLayout(
        name="vendor.example",
        witness_groups=(allocate_addresses(11, 12, 13, 14),),
        shards=(allocate_addresses(11, 12, 13),),
        model_log=allocate_addresses(12, 13, 14),
        public_url=public_url,
    )
    *replicas, witness = allocate_addresses(21, 22, 23, 24)
    settings = NodeSettings(proxy_url="http://proxy.acme.example:3128")
    site = SiteLayout(name="acme", replicas=tuple(replicas), witness=witness, settings=settings)
    provision_cluster(directory, vendor, [SiteDefinition(site, build_budget(), DEFAULT_PLAN)])
    return directory / "vendor/operator.toml", directory / "sites/acme/owner.toml"


def retire_in_directory(config_file: Path, name: str) -> str:
    config = load_config(config_file.parent / name / "node.toml", NodeFilesConfig)
    config.data_directory.mkdir(exist_ok=True)
    return retire_node(config)


def read_serial(config_file: Path, name: str) -> int:
    return certificates.read_identity(config_file.parent / name / "tls/certificate.pem").serial


def assert_peer_accepts_only_the_newest_copy(config_file: Path, old_serial: int) -> None:
    minimum_serial = load_config(config_file.parent / "gate-0/node.toml", GateConfig).peer_serials[1]
    assert old_serial < minimum_serial == read_serial(config_file, "gate-1")


def read_files(directory: Path) -> dict[Path, bytes]:
    return {
        path: path.read_bytes() for path in directory.rglob("*") if path.is_file() and path.name != "lock"
    }


def test_invalid_public_url_is_refused_and_changes_nothing(tmp_path: Path) -> None:
    config_file, _ = provision_directories(tmp_path, None)
    files = read_files(tmp_path)
    suffixes = (":0", ":65536", "/a b", "/a;b", "/$uri", "/..", "//a", "?a", "#a", "\n", "/" + "a" * 180)
    for url in (
        None,
        "",
        "host",
        "http://host",
        "https://user:secret@host",
        *(PUBLIC_URL + each for each in suffixes),
    ):
        with pytest.raises(InputError, match=r"public.url") as error:
            set_public_url(config_file, url)
        assert "secret" not in str(error.value)
    assert read_files(tmp_path) == files
    assert b"public_url" not in files[config_file.with_name("vendor.json")]  # 0.2.0 refuses unknown keys.


def test_balancer_listens_on_443_routes_an_added_shard_and_is_renewed(tmp_path: Path) -> None:
    config_file, _ = provision_directories(tmp_path, PUBLIC_URL)
    directory = config_file.with_name("balancer")
    add_shard(config_file, allocate_addresses(15, 16, 17))
    assert "listen 443 ssl" in (directory / "nginx.conf").read_text()
    assert "location /shard-1-2/ " in (directory / "locations.conf").read_text()
    vendor = Organisation(config_file.parent, load_vendor_record(config_file.parent).layout)
    assert directory / "tls/certificate.pem" in renewal.renew_certificates(vendor)
    assert certificates.read_host_names(directory / "tls/certificate.pem") == ["gate.vendor.example"]
    with pytest.raises(RefusedError, match="cannot change"):
        set_public_url(config_file, "https://other.vendor.example")


def test_routes_are_rewritten_after_the_key_has_moved_to_the_balancer(tmp_path: Path) -> None:
    config_file, _ = provision_directories(tmp_path, PUBLIC_URL)
    directory = config_file.with_name("balancer")
    (directory / "tls/key.pem").unlink()
    add_shard(config_file, allocate_addresses(15, 16, 17))
    assert "backend shard-1-2\n" in (directory / "backends.conf").read_text()


def test_move_keeps_edited_values_comments_and_the_certificate_serial(tmp_path: Path) -> None:
    _, config_file = provision_directories(tmp_path, None)
    site = Organisation(config_file.parent, load_site_record(config_file.parent).layout)
    node, (address,) = site.layout.list_replicas()[1], allocate_addresses(25)
    site.issue_node_certificate(node, serial=2)
    paths = [site.get_config_file(node), config_file, config_file.with_name("releaser.toml")]
    for path in paths:
        text = path.read_text().replace('\nlisten = "127.0.0.22', '\nlisten = "0.0.0.0')
        path.write_text("# Edited.\n" + text.replace('",\n', '", # Item.\n'))
    comment_counts = [path.read_text().count("#") for path in paths]

    result = moves.move_node(config_file, "gate-1", address, retire_in_directory(config_file, "gate-1"))
    assert {str(path.relative_to(site.directory)) for path in result.changed_files} == {
        "gate-0/node.toml",
        "gate-2/node.toml",
        "owner.toml",
        "releaser.toml",
        "auditor.toml",
    }
    assert [path.read_text().count("#") for path in paths] == comment_counts
    assert f'\nlisten = "0.0.0.0:{address.port}"' in paths[0].read_text()
    assert f'metrics_listen = "127.0.0.1:{address.port + 2}"' in paths[0].read_text()
    assert all("127.0.0.22" not in path.read_text() for path in site.directory.rglob("*.toml"))
    identity = certificates.read_identity(site.get_tls_config("gate-1").certificate_file)
    assert identity is not None and identity.serial == 2


def test_moved_site_witness_still_bypasses_the_proxy(tmp_path: Path) -> None:
    _, config_file = provision_directories(tmp_path, None)
    code = retire_in_directory(config_file, "witness")
    moves.move_node(config_file, "witness", allocate_addresses(26)[0], code)
    for name in ("gate-0/node.toml", "auditor.toml"):
        assert '"127.0.0.26"' in (config_file.parent / name).read_text()


def test_refused_move_changes_no_file(tmp_path: Path) -> None:
    config_file, _ = provision_directories(tmp_path, PUBLIC_URL)
    code, (address,) = retire_in_directory(config_file, "shard-0-0"), allocate_addresses(15)
    used_address = load_vendor_record(config_file.parent).layout.model_log[0]
    (config_file.parent / "shard-0-2/node.toml").write_text("misspelt = 1")
    files = read_files(tmp_path)
    for name, target, message in (
        ("shard-0-9", address, "no node named"),
        ("shard-0-0", replace(used_address, port=used_address.port + 1), "both need"),
        ("shard-0-0", address, "invalid configuration file"),
    ):
        with pytest.raises(InputError, match=message):
            moves.move_node(config_file, name, target, code)
    assert read_files(tmp_path) == files


def test_node_that_sites_reach_directly_moves_only_when_allowed_and_keeps_its_old_host(
    tmp_path: Path,
) -> None:
    config_file, _ = provision_directories(tmp_path, None)
    set_public_url(config_file, PUBLIC_URL)
    code, (address,) = retire_in_directory(config_file, "witness-0"), allocate_addresses(15)
    with pytest.raises(RefusedError, match="acme"):
        moves.move_node(config_file, "witness-0", address, code)
    result = moves.move_node(config_file, "witness-0", address, code, allows_direct_sites=True)
    assert result.direct_sites == ["acme"]
    assert "node update-roster" in describe_steps(result)
    hosts = certificates.read_host_names(config_file.parent / "witness-0/tls/certificate.pem")
    assert {"127.0.0.11", "127.0.0.15"} <= set(hosts)


def test_move_to_the_same_address_advises_no_forwarding(tmp_path: Path) -> None:
    config_file, _ = provision_directories(tmp_path, None)
    set_public_url(config_file, PUBLIC_URL)
    address = load_vendor_record(config_file.parent).layout.witness_groups[0][0]
    result = moves.move_node(config_file, "witness-0", address, retire_in_directory(config_file, "witness-0"))
    assert result.direct_sites == [] and "Forward" not in describe_steps(result)


def test_interrupted_moves_can_be_repeated_and_leave_every_file_consistent(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    config_file, _ = provision_directories(tmp_path, PUBLIC_URL)
    random_source, replace_file = random.Random(0), Path.replace
    remaining_count = 0

    def replace_or_fail(path: Path, target: Path) -> Path:
        nonlocal remaining_count
        remaining_count -= 1
        if remaining_count == 0:
            raise InterruptedError
        return replace_file(path, target)

    monkeypatch.setattr(Path, "replace", replace_or_fail)
    for write_number in range(1, 10):
        name, (address,) = f"shard-0-{random_source.randrange(3)}", allocate_addresses(30 + write_number)
        code, remaining_count = retire_in_directory(config_file, name), write_number
        with pytest.raises(InterruptedError):
            moves.move_node(config_file, name, address, code)
        result = moves.move_node(config_file, name, address, code)

        vendor = Organisation(config_file.parent, layout := load_vendor_record(config_file.parent).layout)
        members = layout.list_shard_replicas(0)
        assert address in layout.shards[0] and result.needs_balancer_reload
        assert load_config(config_file, OperatorConfig).shards[0].urls == tuple(
            node.address.url for node in members
        )
        for node in members:
            config = load_config(vendor.get_config_file(node), ShardConfig)
            assert config == replace(config, **vendor.build_node_fields(node, members))
            assert certificates.read_host_names(config.tls.certificate_file) == [node.address.host]
            assert config.listen in (vendor.directory / "balancer/upstreams.conf").read_text()


@pytest.mark.parametrize("is_replacement", [False, True])
def test_move_that_is_repeated_after_a_kill_reports_every_step(tmp_path: Path, is_replacement: bool) -> None:
    directory = provision_directories(tmp_path, PUBLIC_URL)[0].parent
    code, (address,) = retire_in_directory(directory / "operator.toml", "shard-0-0"), allocate_addresses(15)
    shutil.copytree(directory, tmp_path / "backup")

    def run_move() -> moves.MoveResult:
        if is_replacement:
            return replace_witness(directory / "operator.toml", "witness-0", address)
        return moves.move_node(directory / "operator.toml", "shard-0-0", address, code)

    def restore_directory() -> None:
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "backup", directory)

    expected = run_move()
    restore_directory()
    for _ in iterate_kills(run_move):
        assert run_move() == expected
        restore_directory()


def test_move_keeps_the_tls_files_of_another_authority(tmp_path: Path) -> None:
    _, config_file = provision_directories(tmp_path, None)
    directory, identity = config_file.parent / "gate-1/tls", PeerIdentity("gate", "acme-gate-1")
    certificates.issue_tls_files(certificates.create_authority("other"), directory, identity, ["127.0.0.22"])
    files = read_files(directory)
    result = moves.move_node(config_file, "gate-1", allocate_addresses(25)[0], None)
    assert read_files(directory) == files
    assert "certificate for 127.0.0.25" in describe_steps(result)
    minimum_serial = load_config(config_file.parent / "gate-0/node.toml", GateConfig).peer_serials[1]
    assert minimum_serial > 0 and f"serialNumber={minimum_serial}" in describe_steps(result)


def test_repeat_of_a_finished_move_does_not_fence_the_new_copy(tmp_path: Path) -> None:
    _, config_file = provision_directories(tmp_path, None)
    address, next_address = allocate_addresses(25, 26)
    moves.move_node(config_file, "gate-1", address, None)
    files = read_files(config_file.parent)
    with pytest.raises(RefusedError, match="already moved"):
        moves.move_node(config_file, "gate-1", address, None)
    assert read_files(config_file.parent) == files
    old_serial = read_serial(config_file, "gate-1")
    moves.move_node(config_file, "gate-1", next_address, None)
    assert_peer_accepts_only_the_newest_copy(config_file, old_serial)


def test_move_that_is_interrupted_while_it_logs_the_revocation_can_be_repeated(tmp_path: Path) -> None:
    _, config_file = provision_directories(tmp_path, None)
    address = allocate_addresses(25)[0].format_socket(0)
    run_move = functools.partial(
        node_commands.move_node, "gate-1", address, config_file, is_disk_destroyed=True
    )
    with mock.patch.object(
        RosterEditor, "raise_serials", side_effect=[KeyboardInterrupt, mock.Mock()]
    ) as raise_serials:
        with pytest.raises(KeyboardInterrupt):
            run_move()
        with contextlib.redirect_stdout(io.StringIO()) as output:
            run_move()
    raise_serials.assert_called_with([0, read_serial(config_file, "gate-1"), 0])
    assert "releaser.toml" in output.getvalue()


@pytest.mark.parametrize("name", ["releaser", "gate-1"])
def test_restored_directory_issues_a_serial_above_those_that_it_has_lost(tmp_path: Path, name: str) -> None:
    _, config_file = provision_directories(tmp_path, None)
    site, serials = RosterEditor(config_file).organisation, []
    for time_seconds in (1.8e9, 1.8e9 + 1):
        (site.log_directory / "serials.json").unlink(missing_ok=True)
        with mock.patch("time.time", return_value=time_seconds):
            serials.append(site.allocate_serial(name, 0))
    assert serials[0] < serials[1]


def test_move_that_keeps_the_address_can_be_repeated_after_a_restore(tmp_path: Path) -> None:
    _, config_file = provision_directories(tmp_path, None)
    address = load_site_record(config_file.parent).layout.replicas[1]
    backup_directory = shutil.copytree(config_file.parent, tmp_path / "backup")
    moves.move_node(config_file, "gate-1", address, None)
    shutil.copytree(backup_directory, config_file.parent, dirs_exist_ok=True)
    directory = moves.move_node(config_file, "gate-1", address, None).directory
    assert (directory / "tls/key.pem").read_bytes() != (backup_directory / "gate-1/tls/key.pem").read_bytes()


def test_move_of_a_peer_without_a_directory_is_not_taken_for_a_repeat(tmp_path: Path) -> None:
    _, config_file = provision_directories(tmp_path, None)
    shutil.rmtree(moves.move_node(config_file, "gate-2", allocate_addresses(25)[0], None).directory)
    moves.move_node(config_file, "gate-1", load_site_record(config_file.parent).layout.replicas[1], None)
    assert_peer_accepts_only_the_newest_copy(config_file, 0)
    assert load_config(config_file.parent / "gate-0/node.toml", GateConfig).peer_serials[2] > 0


def test_move_after_an_undone_move_and_a_replacement_is_no_repeat(tmp_path: Path) -> None:
    _, config_file = provision_directories(tmp_path, None)
    backup_directory = shutil.copytree(config_file.parent, tmp_path / "backup")
    moves.move_node(config_file, "gate-1", allocate_addresses(25)[0], None)
    old_serial = read_serial(config_file, "gate-1")
    shutil.copytree(backup_directory, config_file.parent, dirs_exist_ok=True)
    organisation = RosterEditor(config_file).organisation
    write_replacement(organisation, node := organisation.layout.list_replicas()[1], 1, 0)
    moves.move_node(config_file, "gate-1", node.address, None)
    assert_peer_accepts_only_the_newest_copy(config_file, old_serial)


def test_replacement_still_refuses_the_destroyed_copy_of_a_peer(tmp_path: Path) -> None:
    _, config_file = provision_directories(tmp_path, None)
    moves.move_node(config_file, "gate-1", allocate_addresses(25)[0], None)
    add_destroyed_code(config_file.parent / "gate-0/tls/key.pem", "0" * 12)  # As a move by 0.4.0 did.
    codes = (path := config_file.parent / "gate-0/tls/destroyed-copies").read_text()
    organisation = RosterEditor(config_file).organisation
    write_replacement(organisation, organisation.layout.list_replicas()[0], 1, 0)
    assert path.read_text() == codes
    assert_peer_accepts_only_the_newest_copy(config_file, 0)


@pytest.mark.parametrize(("is_external", "trusts_built_in"), [(False, True), (True, False), (True, True)])
def test_replacement_trusts_the_authority_of_the_owner(
    tmp_path: Path, is_external: bool, trusts_built_in: bool
) -> None:
    _, config_file = provision_directories(tmp_path, None)
    directory, identity = config_file.parent / "owner/tls", PeerIdentity("owner", "owner")
    if is_external:
        retained_pem = (directory / "ca.pem").read_bytes() if trusts_built_in else b""
        certificates.issue_tls_files(certificates.create_authority("other"), directory, identity)
        (directory / "ca.pem").write_bytes(retained_pem + (directory / "ca.pem").read_bytes())
    result = RosterEditor(config_file, 2).replace_replica(1, is_prepare_only=True)
    assert (config_file.parent / "gate-1/tls/ca.pem").read_bytes() == (directory / "ca.pem").read_bytes()
    assert result.needs_certificate == is_external


def test_reissued_certificates_keep_a_second_authority_and_other_hosts(tmp_path: Path) -> None:
    _, config_file = provision_directories(tmp_path, None)
    site = (editor := RosterEditor(config_file, 2)).organisation
    owner_tls, replica_tls = site.get_tls_config("owner"), site.get_tls_config("gate-1")
    authorities = owner_tls.ca_file.read_bytes() + certificates.create_authority("other").encode_certificate()
    owner_tls.ca_file.write_bytes(authorities)
    site.issue_node_certificate(editor.get_member(1), other_hosts=["old.example"])
    editor.replace_replica(1, is_prepare_only=True)
    site.reissue_client_certificate("owner", 0)
    assert (
        replica_tls.ca_file.read_bytes(),
        owner_tls.ca_file.read_bytes(),
        certificates.read_host_names(replica_tls.certificate_file),
    ) == (authorities, authorities, ["127.0.0.22", "old.example"])


def test_move_and_reissue_keep_a_ca_file_without_the_built_in_authority(tmp_path: Path) -> None:
    _, config_file = provision_directories(tmp_path, None)
    site, pem = (
        RosterEditor(config_file).organisation,
        certificates.create_authority("other").encode_certificate(),
    )
    ca_files = [site.get_tls_config(name).ca_file for name in ("witness", "releaser")]
    for path in ca_files:
        path.write_bytes(pem)
    moves.move_node(config_file, "witness", allocate_addresses(25)[0], None)
    site.reissue_client_certificate("releaser", 0)
    assert [path.read_bytes() for path in ca_files] == [pem, pem]


def test_added_vendor_nodes_trust_the_authority_of_the_operator(tmp_path: Path) -> None:
    config_file, _ = provision_directories(tmp_path, None)
    directory, identity = config_file.parent, PeerIdentity("operator", "operator")
    tls = certificates.issue_tls_files(
        certificates.create_authority("other"), directory / "operator/tls", identity
    )
    for command, hosts, name in (
        ("add-shard", "abc", "shard-1-0"),
        ("add-witness-group", "defg", "witness-4"),
    ):
        result = run_cli(
            "vendor", command, *(f"{host}.example:7400" for host in hosts), "--config", config_file
        )
        assert (directory / name / "tls/ca.pem").read_bytes() == tls.ca_file.read_bytes()
        assert tls.ca_file.read_bytes() in (directory / name / "outbound-ca.pem").read_bytes()
        assert f"CN={name}, serialNumber=0, for host {hosts[0]}.example" in result.stderr
    set_public_url(config_file, PUBLIC_URL)
    assert (directory / "balancer/tls/ca.pem").read_bytes() == tls.ca_file.read_bytes()


def test_unknown_version_of_the_destroyed_codes_is_refused(tmp_path: Path) -> None:
    (tmp_path / "destroyed-copies").write_text("egressgate-destroyed-copies/v2\n")
    with pytest.raises(InputError, match="newer version"):
        read_destroyed_codes(tmp_path / "key.pem")


def test_destroyed_codes_in_another_encoding_are_refused(tmp_path: Path) -> None:
    (tmp_path / "destroyed-copies").write_text("egressgate-destroyed-copies/v1\n", "utf-16")
    with pytest.raises(InputError, match="not UTF-8"):
        read_destroyed_codes(tmp_path / "key.pem")


def test_write_balancer_names_the_certificate_that_an_external_authority_must_issue(tmp_path: Path) -> None:
    config_file, _ = provision_directories(tmp_path, None)
    arguments = "vendor", "write-balancer", "--public-url", PUBLIC_URL, "--config", config_file
    authority = certificates.create_authority("corporate")
    assert "OU=balancer" not in run_cli(*arguments).stderr
    for role, is_needed in (("operator", True), ("balancer", False)):
        certificates.issue_tls_files(authority, config_file.parent / role / "tls", PeerIdentity(role, role))
        assert ("OU=balancer" in run_cli(*arguments).stderr) == is_needed


def test_witnesses_and_model_log_reach_an_added_shard_without_the_proxy(tmp_path: Path) -> None:
    layout = VendorLayout(
        name="vendor.example",
        witness_groups=(allocate_addresses(11, 12, 13, 14),),
        shards=(allocate_addresses(11, 12, 13),),
        model_log=allocate_addresses(12, 13, 14),
        settings=NodeSettings(proxy_url="http://proxy.vendor.example:3128"),
    )
    initialize_vendor(directory := tmp_path / "vendor", layout)
    addresses = "a.example:7400,b.example:7400,c.example:7400"
    result = run_cli("vendor", "add-shard", addresses, "--config", directory / "operator.toml")
    config_types = {directory / f"witness-{index}/node.toml": WitnessConfig for index in range(4)}
    config_types |= {directory / f"model-log-{index}/node.toml": ModelLogConfig for index in range(3)}
    for path, config_type in config_types.items():
        direct_hosts = load_config(path, config_type).outbound.direct_hosts
        assert {"127.0.0.11", "a.example", "b.example", "c.example"} <= set(direct_hosts)
        assert str(path) in result.stderr
