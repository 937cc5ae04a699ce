"""Runs litewitness as a standard witness. `litewitness` and `witnessctl` must be on PATH."""

import hashlib
import os
import socket
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

import tomli_w
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from operator_support import require_condition
from support import wait_until

from egressgate.tlog.keys import KeyType, VerifierKey


def is_listening(port):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


class Litewitness:
    def __init__(self, directory, name, port, agent_file):
        private_key = Ed25519PrivateKey.generate()
        self.key = VerifierKey(name, KeyType.COSIGNATURE, private_key.public_key().public_bytes_raw())
        self.port, self.agent_file, self.database_file = port, agent_file, directory / f"{name}.db"
        self.process, self.origins, self.log_keys = None, set(), set()
        key_text = private_key.private_bytes(Encoding.PEM, PrivateFormat.OpenSSH, NoEncryption())
        environment = os.environ | {"SSH_AUTH_SOCK": str(agent_file)}
        subprocess.run(["ssh-add", "-"], input=key_text, env=environment, check=True, capture_output=True)

    def register_log_key(self, log_key):
        if log_key in self.log_keys:  # With a duplicate key, litewitness answers HTTP 500.
            return
        self.log_keys.add(log_key)
        origin = log_key.partition("+")[0]
        for arguments in [["add-log"]] * (origin not in self.origins) + [["add-key", "-key", log_key]]:
            command = ["witnessctl", *arguments, "-db", self.database_file, "-origin", origin]
            subprocess.run(command, check=True, capture_output=True)
        self.origins.add(origin)

    def start_process(self):
        options = f"-name={self.key.name}", f"-db={self.database_file}", f"-ssh-agent={self.agent_file}"
        options += f"-key={hashlib.sha256(self.key.public_key).hexdigest()}", f"-listen=127.0.0.1:{self.port}"
        self.process = subprocess.Popen(["litewitness", *options], stderr=subprocess.DEVNULL)
        require_condition(wait_until(lambda: is_listening(self.port)), f"litewitness listens on {self.port}")

    def stop_process(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def build_entry(self, **fields):
        url = f"http://127.0.0.1:{self.port}"
        return {"key": self.key.encode(), "url": url, "operator": "third party", "is_standard": True} | fields


@contextmanager
def run_litewitnesses(deployment, count, log_key):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        directory, witnesses = Path(name), []
        agent = subprocess.Popen(["ssh-agent", "-D", "-a", directory / "agent"], stdout=subprocess.DEVNULL)
        try:
            wait_until((directory / "agent").exists)
            for index in range(count):
                port = int(deployment.allocate_addresses().rpartition(":")[2])
                witnesses.append(
                    witness := Litewitness(directory, f"lite-{index}.invalid", port, directory / "agent")
                )
                witness.register_log_key(log_key)
                witness.start_process()
            yield witnesses
        finally:
            for witness in witnesses:
                witness.stop_process()
            agent.kill()
            agent.wait()


def set_witnesses(deployment, entries, *options, role="owner"):
    (witness_file := deployment.root / "witnesses.toml").write_text(tomli_w.dumps({"witness": entries}))
    return deployment.run_as(role, "roster", "set-witnesses", witness_file, *options)
