"""The owner's key and the vendor key in a PKCS#11 token. `test_joining.py` creates both with such keys."""

import base64
import os
import pty
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from tests.support.cluster import RunningCluster, run_cli, wait_until
from tests.support.soft_hsm import MODULE_FILE, PIN, SoftToken

GATE = "site-0000-gate"
PLAN = 'privacy_unit = "contract_id"\n[[query]]\nname = "tasks"\nkind = "count"\nclip_norm = 1\n'


@pytest.fixture
def token(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> SoftToken:
    return SoftToken(tmp_path / "hsm", monkeypatch)


def read_verifier_key(key_file: Path) -> str:
    return tomllib.loads(key_file.read_text())["verifier_key"]


def replace_text(path: Path, old_text: str, new_text: str) -> None:
    assert old_text in path.read_text()
    path.write_text(path.read_text().replace(old_text, new_text))


def build_init_arguments(directory: Path, key_file: Path) -> list[object]:
    replicas = "127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420"
    return [
        "site",
        "init",
        "--dir",
        directory,
        "--name",
        "acme",
        "--replicas",
        replicas,
        "--owner-key",
        key_file,
    ]


def test_owner_rotates_changes_policy_and_recovers_with_a_token(
    cluster: RunningCluster, token: SoftToken
) -> None:
    key_directory = cluster.get_config("owner").parent / "owner/keys"
    for label in ("first", "second"):
        key_file = token.create_linked_key(label)
        cluster.run_as("owner", "roster", "rotate-key", "owner", "--new-key", key_file)
        assert list(map(read_verifier_key, key_directory.iterdir())) == [read_verifier_key(key_file)]
    refusal = cluster.run_as("owner", "roster", "rotate-key", "owner", expected_exit_code=2)
    assert "--new-key" in refusal["error"]["message"] and not list(key_directory.glob("*.key"))
    cluster.run_as("owner", "roster", "rotate-key", "log")
    cluster.run_release()

    # The mirror lacks this entry when the gate loses it, so recovery must sign a successor log.
    cluster.kill_nodes(*cluster.list_members("shard-0"))
    cluster.run_as("owner", "policy", "set-budget", "--epsilon", "5e5")
    members = cluster.list_members(GATE)
    cluster.erase_disks(*members)
    cluster.start_nodes(members)
    wait_until(lambda: any(cluster.read_metrics(name)["is_halted"] for name in members))
    cluster.start_nodes(cluster.list_members("shard-0"))
    assert cluster.run_as("owner", "gate", "recover")["successor"]["origin"].endswith("/1")
    assert cluster.run_as("auditor", "audit")["generation"] == 1

    assert not any(
        PIN.encode() in path.read_bytes() for path in cluster.directory.rglob("*") if path.is_file()
    )
    token.pin_file.write_text("incorrect")
    message = cluster.run_as("owner", "policy", "pause", expected_exit_code=2)["error"]["message"]
    assert "releases are stopped" in message and "PIN is incorrect" in message


def test_existing_vendor_key_moves_into_a_token(
    cluster: RunningCluster, token: SoftToken, tmp_path: Path
) -> None:
    key_file = cluster.operator_config.parent / "enrolment/vendor.key"
    _, _, name, _, encoded_seed = key_file.read_text().split("+", 4)
    token_key_file = token.create_linked_key("vendor", name, base64.b64decode(encoded_seed)[1:])
    key_file.unlink()
    replace_text(cluster.operator_config, "enrolment/vendor.key", str(token_key_file))
    (tmp_path / "plan.toml").write_text(PLAN)
    proposal = cluster.run_as("operator", "plan", "propose", tmp_path / "plan.toml")
    review = run_cli("policy", "review-proposal", "--config", cluster.get_config("owner"))
    assert proposal["plan_sha256"] in review.stdout


def test_token_on_an_offline_machine_makes_detached_signatures(
    cluster: RunningCluster, token: SoftToken
) -> None:
    key_file = token.create_linked_key("offline")
    cluster.run_as("owner", "roster", "rotate-key", "owner", "--new-key", read_verifier_key(key_file))
    cluster.run_as("owner", "policy", "set-budget", "--epsilon", "5e5", expected_exit_code=2)
    statement_files = (cluster.get_config("owner").parent / "owner/archive/unsigned").glob("*.txt")
    run_cli("policy", "sign", *statement_files, "--key", key_file)
    cluster.run_as("owner", "policy", "set-budget", "--epsilon", "5e5")
    assert cluster.run_as("owner", "policy", "show")["budget"]["epsilon"] == "5e5"


@pytest.mark.parametrize(
    ("old_text", "new_text", "expected_message"),
    [
        ('key_label = "owner"', 'key_label = "absent"', "no Ed25519 key pair"),
        ('key_label = "owner"', 'key_label = "other"', "is not the private key of owner+"),
        ('token_label = "egressgate"', 'token_label = "absent"', "no token with that label"),
        (MODULE_FILE.name, "absent.so", "absent.so"),
        ('/pin"', f'/{PIN}"', "pin_file does not name a readable file"),
        ("pin_file =", f'pin = "{PIN}" #', "unknown field `pin`"),
        ('verifier_key = "owner', 'verifier_key = "other', "verifier_key is invalid"),
    ],
)
def test_unusable_key_is_named_and_creates_no_site(
    token: SoftToken, tmp_path: Path, old_text: str, new_text: str, expected_message: str
) -> None:
    key_file = token.create_linked_key("owner")
    token.import_key("other")
    replace_text(key_file, old_text, new_text)
    result = run_cli(*build_init_arguments(tmp_path / "acme", key_file), "--json", expected_exit_code=2)
    assert expected_message in result.stderr and PIN not in result.stdout + result.stderr
    assert not (tmp_path / "acme").exists()


@pytest.mark.parametrize(
    ("contents", "mode", "expected_message"),
    [
        (f"\ufeff{PIN}\r\n".encode(), 0o640, None),
        (PIN.encode(), 0o644, "every user can access pin_file"),
        (f"{PIN}0".encode(), 0o600, "the PIN is incorrect"),
        (f"{PIN}\n{PIN}".encode(), 0o600, "one non-empty line"),
        (PIN.encode("utf-16"), 0o600, "one non-empty line"),
        (b"", 0o600, "one non-empty line"),
    ],
)
def test_pin_file_is_checked_and_never_quoted(
    token: SoftToken, contents: bytes, mode: int, expected_message: str | None
) -> None:
    token.import_key("owner")
    token.pin_file.write_bytes(contents)
    token.pin_file.chmod(mode)
    arguments = (*token.build_link_arguments("owner"), "--pin-file", token.pin_file, "--json")
    result = run_cli(*arguments, expected_exit_code=2 if expected_message else 0)
    assert (expected_message or "") in result.stderr and PIN not in result.stdout + result.stderr
    assert (token.directory / "owner.pkcs11").exists() == (expected_message is None)


def test_terminal_is_asked_once_without_echo_and_a_script_is_not_asked(token: SoftToken) -> None:
    token.import_key("owner")
    command = [sys.executable, "-m", "egressgate", *map(str, token.build_link_arguments("owner"))]
    script = subprocess.run(command, input=PIN, capture_output=True, text=True)
    assert script.returncode == 2 and "use a terminal, or set pin_file" in script.stderr

    controller, terminal = pty.openpty()
    process = subprocess.Popen(
        command, stdin=terminal, stdout=terminal, stderr=terminal, start_new_session=True
    )
    try:
        output = b""
        while b"PIN of token" not in output:
            output += os.read(controller, 4096)
        os.write(controller, f"{PIN}\n".encode())
        assert process.wait(timeout=60) == 0
        output += os.read(controller, 4096)
    finally:
        process.kill()
        os.close(controller)
        os.close(terminal)
    assert output.count(b"PIN of token") == 1 and PIN.encode() not in output
    assert PIN not in (token.directory / "owner.pkcs11").read_text()


def test_key_file_works_from_another_directory_and_is_never_overwritten(
    token: SoftToken, tmp_path: Path
) -> None:
    key_file = token.create_linked_key("owner")
    assert "never overwritten" in run_cli(*token.build_link_arguments("owner"), expected_exit_code=2).stderr
    run_cli(*build_init_arguments(tmp_path / "acme", key_file))
    (installed_file,) = (tmp_path / "acme/owner/keys").iterdir()
    copied_file = shutil.copy(installed_file, tmp_path / "copy.pkcs11")
    run_cli(*build_init_arguments(tmp_path / "other", copied_file))


def test_missing_extra_is_named(tmp_path: Path) -> None:
    (tmp_path / "pkcs11.py").write_text("raise ImportError")
    arguments = ("--module", MODULE_FILE, "--token", "token", "--label", "owner")
    environment = os.environ | {"PYTHONPATH": str(tmp_path)}
    result = run_cli(
        "policy", "link-key", tmp_path / "owner.pkcs11", *arguments, env=environment, expected_exit_code=2
    )
    assert "egressgate[pkcs11]" in result.stderr


@pytest.mark.parametrize("limit_bytes", [2019, 2300])
def test_token_that_cannot_sign_later_rosters_does_not_become_the_owners_key(
    cluster: RunningCluster, token: SoftToken, limit_bytes: int
) -> None:
    program = f"""
import pkcs11
from egressgate.cli.main import run_cli
sign = pkcs11.SignMixin.sign
def sign_within_limit(key, message, **options):
    if len(message) > {limit_bytes}:
        raise pkcs11.DataLenRange
    return sign(key, message, **options)
pkcs11.SignMixin.sign = sign_within_limit
run_cli()
"""
    arguments = ["roster", "rotate-key", "owner", "--new-key", token.create_linked_key("limited")]
    command = [sys.executable, "-c", program, *arguments, "--config", cluster.get_config("owner")]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 2 and "must sign statements of 4096 bytes" in result.stderr
    assert cluster.run_as("owner", "roster", "rotate-key", "log")["roster"]["epoch"] == 1
