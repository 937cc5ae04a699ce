"""A SoftHSM token in a test's own directory. Commands find it through `SOFTHSM2_CONF`."""

import shutil
import subprocess
from pathlib import Path

import pytest
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from tests.support.cluster import run_cli

MODULE_FILE = Path("/usr/lib/softhsm/libsofthsm2.so")
TOKEN_LABEL = "egressgate"
PIN = "user-pin-7291"


class SoftToken:
    def __init__(self, directory: Path, monkeypatch: pytest.MonkeyPatch) -> None:
        if shutil.which("softhsm2-util") is None or not MODULE_FILE.exists():
            pytest.skip("SoftHSM is not installed")
        self.directory = directory
        (directory / "tokens").mkdir(parents=True)
        (directory / "softhsm2.conf").write_text(f"directories.tokendir = {directory / 'tokens'}\n")
        monkeypatch.setenv("SOFTHSM2_CONF", str(directory / "softhsm2.conf"))
        self._run_utility("--init-token", "--free", "--label", TOKEN_LABEL, "--so-pin", "officer-pin")
        self.pin_file = directory / "pin"
        self.pin_file.touch(mode=0o600)
        self.pin_file.write_text(f"{PIN}\n")

    def import_key(self, label: str, seed: bytes | None = None) -> None:
        key = Ed25519PrivateKey.from_private_bytes(seed) if seed else Ed25519PrivateKey.generate()
        key_file = self.directory / "import.pem"
        key_file.write_bytes(
            key.private_bytes(
                serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
            )
        )
        self._run_utility(
            "--import", key_file, "--token", TOKEN_LABEL, "--label", label, "--id", label.encode().hex()
        )
        key_file.unlink()

    def build_link_arguments(self, label: str) -> list[object]:
        options = ("--module", MODULE_FILE, "--token", TOKEN_LABEL, "--label", label)
        return ["policy", "link-key", self.directory / f"{label}.pkcs11", *options]

    def create_linked_key(self, label: str, name: str = "owner", seed: bytes | None = None) -> Path:
        """Import a key, and return the `*.pkcs11` file that refers to it."""
        self.import_key(label, seed)
        run_cli(*self.build_link_arguments(label), "--name", name, "--pin-file", self.pin_file)
        return self.directory / f"{label}.pkcs11"

    def _run_utility(self, *arguments: object) -> None:
        subprocess.run(["softhsm2-util", *map(str, arguments), "--pin", PIN], check=True, capture_output=True)
