"""Go code that this project did not write checks a running cluster, and witnesses it."""

import contextlib
import json
import os
import socket
import subprocess
from collections.abc import Callable, Iterator
from dataclasses import replace
from hashlib import sha256
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from egressgate.admin.roster_changes import RosterEditor
from egressgate.cluster.ports import LOOPBACK_HOST, allocate_ports
from egressgate.ledger.roster import Roster, Witness
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.keys import KeyType, VerifierKey, parse_verifier_key
from egressgate.tlog.merkle import MemoryTree, build_consistency_proof, hash_leaf
from egressgate.tlog.note import Note, parse_note, verify_signatures
from egressgate.tlog.proof import parse_tlog_proof
from egressgate.tlog.tiles import TILE_WIDTH
from tests.interop.site import InteropSite
from tests.support.cluster import RunningCluster, wait_until


@pytest.fixture(scope="module")
def exported_proof(site: InteropSite) -> tuple[bytes, bytes]:
    return site.export_proof(site.release_night()[7]["index"])


def test_exported_proof_and_policy_verify(site: InteropSite, exported_proof: tuple[bytes, bytes]) -> None:
    policy, proof = exported_proof
    result = site.run_verifier("proof", policy, proof, parse_tlog_proof(proof).extra)
    assert result.returncode == 0, result.stderr


def test_altered_proof_is_rejected(site: InteropSite, exported_proof: tuple[bytes, bytes]) -> None:
    policy, proof = exported_proof[0], parse_tlog_proof(exported_proof[1])
    note = parse_note(proof.checkpoint_note)
    roster = RosterEditor(site.cluster.get_config("owner")).get_chain().rosters[0]

    def remove_signatures(keys: list[VerifierKey]) -> bytes:
        names = {key.name for key in keys}
        lines = tuple(line for line in note.signatures if line.name not in names)
        return replace(proof, checkpoint_note=Note(note.text, lines).encode()).encode()

    for proof_file, entry, expected_step in [
        (proof.encode(), proof.extra + b" ", "inclusion"),
        (replace(proof, index=proof.index ^ 1).encode(), proof.extra, "inclusion"),
        (remove_signatures([parse_verifier_key(roster.log_key)]), proof.extra, "checkpoint"),
        (remove_signatures(roster.list_replica_keys()[:2]), proof.extra, "quorum"),
        (remove_signatures(roster.list_witness_keys()[:2]), proof.extra, "quorum"),
    ]:
        result = site.run_verifier("proof", policy, proof_file, entry)
        assert (result.returncode, result.stderr.partition(":")[0]) == (1, expected_step)


def test_every_replica_serves_the_whole_log_as_tiles(
    site: InteropSite, exported_proof: tuple[bytes, bytes]
) -> None:
    releases = [release for _ in range(7) for release in site.release_night()]
    policy, proof = site.export_proof(releases[-1]["index"])
    size = releases[-1]["index"] + 1
    assert size > TILE_WIDTH

    def read_complete_log(url: str) -> tuple[bytes, list[bytes]]:
        return wait_until(lambda: log if len((log := site.read_tiled_log(policy, url))[1]) >= size else None)

    for url in site.config.gate_urls:
        checkpoint, entries = read_complete_log(url)
        assert entries[size - 1] == parse_tlog_proof(proof).extra
        for release in releases:
            assert json.loads(entries[release["index"]])["payload_sha256"] == release["payload_sha256"]

    # Our consistency proof, between two of the gate's checkpoints, verifies in both Merkle libraries.
    tree = MemoryTree()
    for entry in entries:
        tree.append(hash_leaf(entry))
    old_checkpoint = parse_tlog_proof(exported_proof[1]).checkpoint_note
    old_size = parse_checkpoint(parse_note(old_checkpoint).text).size
    hashes = build_consistency_proof(old_size, tree.size, tree.read_subtree)
    for proof_hashes, expected_exit_code in [(hashes, 0), (hashes[::-1], 1)]:
        result = site.run_verifier("consistency", policy, old_checkpoint, checkpoint, b"".join(proof_hashes))
        assert result.returncode == expected_exit_code, result.stderr


@contextlib.contextmanager
def run_process(*command: str | Path) -> Iterator[None]:
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((LOOPBACK_HOST, port)) == 0


@contextlib.contextmanager
def run_litewitness(binary_directory: Path, roster: Roster) -> Iterator[Witness]:
    """Run litewitness for the log of `roster`, with its key in an ssh-agent of its own."""
    private_key = Ed25519PrivateKey.generate()
    key = VerifierKey("litewitness.invalid", KeyType.COSIGNATURE, private_key.public_key().public_bytes_raw())
    (port,) = allocate_ports(1)
    # pytest's directories can exceed the length limit of a Unix socket's path.
    with TemporaryDirectory() as directory, run_process("ssh-agent", "-D", "-a", f"{directory}/agent"):
        agent, database = Path(directory, "agent"), Path(directory, "witness.db")
        key_text = private_key.private_bytes(Encoding.PEM, PrivateFormat.OpenSSH, NoEncryption())
        environment = os.environ | {"SSH_AUTH_SOCK": str(agent)}
        wait_until(lambda: subprocess.run(["ssh-add", "-"], input=key_text, env=environment).returncode == 0)
        for arguments in (["add-log"], ["add-key", "-key", roster.log_key]):
            command = [binary_directory / "witnessctl", *arguments, "-db", database, "-origin", roster.origin]
            subprocess.run(command, check=True)
        with run_process(
            binary_directory / "litewitness",
            f"-name={key.name}",
            f"-db={database}",
            f"-ssh-agent={agent}",
            f"-key={sha256(key.public_key).hexdigest()}",
            f"-listen={LOOPBACK_HOST}:{port}",
        ):
            wait_until(lambda: is_listening(port))
            yield Witness(key.encode(), f"http://{LOOPBACK_HOST}:{port}", "third party", is_standard=True)


def test_litewitness_completes_the_quorum(
    binary_directory: Path, create_cluster: Callable[..., RunningCluster]
) -> None:
    site = InteropSite(create_cluster(clock=None), binary_directory)
    editor = RosterEditor(site.cluster.get_config("owner"))
    roster = editor.get_chain().roster
    with run_litewitness(binary_directory, roster) as litewitness:
        editor.set_witnesses([*roster.witnesses[:3], litewitness])
        # Two of our witnesses remain, so no checkpoint is witnessed unless litewitness accepts its proof.
        site.cluster.kill_nodes("witness-2", "witness-3")
        for _ in range(3):
            releases = site.release_night()
            assert {release["status"] for release in releases} == {"delivered"}
        # The model log does not use litewitness, so it alone has no witness quorum until one returns.
        report = site.cluster.run_as("auditor", "audit", expected_exit_code=75)
        assert (report["is_site_log_current"], report["is_model_log_current"]) == (True, False)
        site.cluster.start_nodes(["witness-3"])  # The site's roster no longer has it.
        assert site.cluster.run_as("auditor", "audit")["ok"]
        policy, proof_file = site.export_proof(releases[-1]["index"])

    proof = parse_tlog_proof(proof_file)
    assert verify_signatures(parse_note(proof.checkpoint_note), [parse_verifier_key(litewitness.key)])
    result = site.run_verifier("proof", policy, proof_file, proof.extra)
    assert result.returncode == 0, result.stderr
