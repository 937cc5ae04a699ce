"""Shared by the access reproductions. It needs scenarios/support.py on PYTHONPATH.

Every request goes to a loopback URL of the script's own cluster, with a credential of that cluster.
"""

import contextlib
import dataclasses
import http.client
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
import tomllib
import traceback
from pathlib import Path

import msgspec
from support import GATES, HOST, SITE, describe_result, get_port, run_cli, wait_until

from egressgate.ledger.chain import verify_chain
from egressgate.ledger.roster import Enrolment, Replica
from egressgate.ledger.statement import parse_statement
from egressgate.provision.organisation import build_first_roster
from egressgate.tlog.keys import KeyType, generate_signing_key
from egressgate.transport.config import load_signing_key
from egressgate.transport.interfaces import Request
from egressgate.transport.signed import Credentials, sign_request

IS_CONTROL = "control" in sys.argv[1:]
MODEL_LOGS = [f"model-log-{index}" for index in range(3)]


class SetupError(Exception):
    """A step before the checked behaviour failed."""


@dataclasses.dataclass
class Reply:
    status: int  # 0 if the connection or the TLS handshake failed.
    body: object
    headers: dict = dataclasses.field(default_factory=dict)

    def __str__(self):
        return f"status {self.status}" + ("" if self.status == 200 else f" {str(self.body)[:200]}")


def require_exit_code(result, *exit_codes):
    if result["exit_code"] not in (exit_codes or (0,)):
        raise SetupError(f"expected exit code {exit_codes or 0}, got {str(result)[:800]}")
    return result


def require_condition(condition, description):
    if not condition:
        raise SetupError(f"unmet precondition: {description}")
    return condition


def run_scenario(check_scenario):
    """`check_scenario` returns (is_correct, expected, actual). Exit with 0, 1, or 2 if the set-up failed."""
    try:
        is_correct, expected, actual = check_scenario()
    except Exception as error:
        traceback.print_exc()
        print(f"expected: a complete set-up; got: {error!r}")
        sys.exit(2)
    print(f"expected: {expected}; got: {actual}")
    sys.exit(0 if is_correct else 1)


def print_result(label, result):
    print(f"{label}: {describe_result(result)}", flush=True)
    return result


def list_shard_nodes(shard_index):
    return [f"shard-{shard_index}-{index}" for index in range(3)]


def get_site_directory(cluster, site=SITE):
    return cluster.directory / "sites" / site


def get_vendor_directory(cluster):
    return cluster.directory / "vendor"


def copy_path(cluster, path, name):
    """Copy a file or directory to `name` in the temporary directory, as a credential that is revoked later."""
    if path.is_dir():
        return Path(shutil.copytree(path, cluster.root / name, ignore=shutil.ignore_patterns("data")))
    return Path(shutil.copy(path, cluster.root / name))


def create_client_context(tls_directory=None):
    """Present the certificate in `tls_directory`, if any. The server is the cluster's own, so it is not verified."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if tls_directory is not None:
        context.load_cert_chain(tls_directory / "certificate.pem", tls_directory / "key.pem")
    return context


def open_connection(cluster, node_name, tls_directory=None, timeout_seconds=10):
    port, context = get_port(cluster.nodes[node_name]["url"]), create_client_context(tls_directory)
    return http.client.HTTPSConnection(HOST, port, context=context, timeout=timeout_seconds)


def send_request(connection, path, message=None, headers=None, signer=None, method="POST"):
    """Send `message` as MessagePack. `signer` is a (signing key, audience) pair for a signed endpoint."""
    body = msgspec.msgpack.encode({} if message is None else message) if method == "POST" else None
    headers = {"content-type": "application/msgpack", **(headers or {})}
    if signer is not None:
        credentials = Credentials(signer[0], signer[1], signer[0].verifier, random.SystemRandom())
        headers = dict(sign_request(Request(method, path, body, headers), credentials)[0].headers)
    try:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        data = response.read()
    except (OSError, http.client.HTTPException) as error:
        return Reply(0, repr(error))
    content_type = response.getheader("content-type", "")
    if "json" in content_type:
        data = json.loads(data)
    elif "msgpack" in content_type:
        data = msgspec.msgpack.decode(data)
    return Reply(response.status, data, dict(response.getheaders()))


def call_node(cluster, node_name, path, message=None, *, tls_directory=None, timeout_seconds=10, **options):
    connection = open_connection(cluster, node_name, tls_directory, timeout_seconds)
    try:
        return send_request(connection, path, message, **options)
    finally:
        connection.close()


def call_until_answered(cluster, node_name, path, message=None, *, retry_seconds=20, **options):
    """Repeat the request while its status is 0, 421 or 503, for at most `retry_seconds`."""
    deadline = time.monotonic() + retry_seconds
    while (reply := call_node(cluster, node_name, path, message, **options)).status in (0, 421, 503):
        if time.monotonic() > deadline:
            break
        time.sleep(0.1)
    return reply


def read_site_chain(cluster, site=SITE):
    tls_directory = get_site_directory(cluster, site) / "owner/tls"
    leader = cluster.find_leader([f"{site}-gate-{index}" for index in range(3)])
    reply = call_until_answered(cluster, leader, "/v1/roster", tls_directory=tls_directory)
    require_condition(reply.status == 200, f"/v1/roster answers: {reply}")
    return verify_chain(tuple(reply.body["roster_notes"]))


def read_mirrored_leaves(cluster, node_name, roster_notes, signing_key):
    """Read generation 0 through `/v1/mirror`. Return the last reply, and the leaves as (entry, payload) pairs."""
    leaves, signer = [], (signing_key, node_name.rpartition("-")[0])
    while True:
        message = {"roster_notes": list(roster_notes), "generation": 0, "start": len(leaves)}
        reply = call_until_answered(cluster, node_name, "/v1/mirror", message, signer=signer)
        if reply.status != 200 or not reply.body["leaves"]:
            return reply, leaves
        leaves += [unpack_leaf(leaf) for leaf in reply.body["leaves"]]


def unpack_leaf(leaf):
    return leaf[0], leaf[1] if len(leaf) > 1 else b""


def list_release_payloads(leaves):
    return [payload for entry, payload in leaves if json.loads(entry)["type"] == "release" and payload]


def send_signal(cluster, signal_number, *node_names):
    cluster.refresh_nodes()
    for name in node_names:
        os.kill(cluster.nodes[name]["pid"], signal_number)


def list_vendor_nodes(cluster):
    return [name for name in cluster.nodes if not name.startswith("site-")]


def reload_certificates(cluster, *node_names):
    """Send SIGHUP, and wait until each node has logged the reload."""
    counts = {name: len(cluster.list_log_messages(name, "reloaded certificates")) for name in node_names}
    send_signal(cluster, signal.SIGHUP, *node_names)
    for name, count in counts.items():
        is_reloaded = wait_until(
            lambda: len(cluster.list_log_messages(name, "reloaded certificates")) > count,
            10,
        )
        require_condition(is_reloaded, f"{name} reloads its certificates")


def move_site(cluster, shard_index, site=SITE):
    arguments = "vendor", "propose", "--site", site, "--shard", f"shard-{shard_index}"
    proposal = require_exit_code(cluster.run_as("operator", *arguments))
    return require_exit_code(
        cluster.run_as("owner", "roster", "accept-proposal", proposal["pending_sites"][site], site=site)
    )


def set_clock(cluster, time_text):
    require_exit_code(run_cli("cluster", "clock", time_text, "--dir", cluster.directory))


def restart_gate(cluster):
    cluster.kill_nodes(*GATES)
    cluster.start_nodes(*GATES)
    require_condition(cluster.find_leader(), "the gate elects a leader")


def read_toml(path):
    return tomllib.loads(path.read_text())


def prepend_setting(path, line):
    """Add a top-level key to the TOML file `path`, in place of an existing line for that key."""
    key = line.partition(" ")[0]
    lines = [each for each in path.read_text().splitlines() if not each.startswith(f"{key} ")]
    path.write_text("\n".join([line, *lines, ""]))


def enter_mount_namespace():
    """Run this script again in a private mount namespace, so that its mounts end with it. It needs root."""
    if os.environ.get("ACCESS_HAS_MOUNT_NAMESPACE") != "1":
        os.environ["ACCESS_HAS_MOUNT_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--mount", "--propagation", "private", sys.executable, *sys.argv])


@contextlib.contextmanager
def mount_data_directories(cluster, node_names, size_mib, label):
    """Put the copies under `label` on a tmpfs of `size_mib` each. The nodes must be stopped, and are stopped at the end."""
    directories = [cluster.nodes[name]["data_dir"] for name in node_names]
    try:
        for name, directory in zip(node_names, directories, strict=False):
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={size_mib}m,mode=700", "tmpfs", directory], check=True
            )
            shutil.copytree(cluster.root / label / name, directory, dirs_exist_ok=True)
        yield
    finally:
        cluster.kill_nodes(*node_names)
        for directory in directories:
            subprocess.run(["umount", "--lazy", directory])


def list_nodes_with_bytes(cluster, node_names, data):
    """Return each of `node_names` whose data directory has a file that contains `data`."""

    def has_bytes(path):
        with contextlib.suppress(OSError):
            return data in path.read_bytes()

    return [
        name for name in node_names if any(map(has_bytes, Path(cluster.nodes[name]["data_dir"]).rglob("*")))
    ]


def read_payloads(cluster, node_name, site=SITE):
    """Return the inline payloads that the site's current auditor key reads from the mirror."""
    auditor_key = load_signing_key(get_site_directory(cluster, site) / "auditor/auditor.key")
    reply, leaves = read_mirrored_leaves(
        cluster, node_name, read_site_chain(cluster, site).notes, auditor_key
    )
    require_condition(reply.status == 200, f"the auditor reads the mirror: {reply}")
    return list_release_payloads(leaves)


def initialize_site(cluster, name):
    """Run `site init` for a site whose nodes are not started, and return its directory."""
    directory, addresses = cluster.root / name, ",".join(f"{HOST}:{find_free_port()}" for _ in range(3))
    require_exit_code(run_cli("site", "init", "--dir", directory, "--name", name, "--replicas", addresses))
    return directory


def read_enrolment(cluster, site):
    return parse_statement(
        (get_vendor_directory(cluster) / f"registry/{site}.enrolment").read_text(), Enrolment
    ).body


def find_free_port():
    """Return the first of three consecutive free loopback ports."""
    while True:
        port = random.randrange(20000, 32000, 4)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for offset in range(3):
                stack.enter_context(socket.socket()).bind((HOST, port + offset))
            return port


def sign_first_roster(chain, enrolment, vendor_key, owner_key, replica_keys):
    """Return the first link of a new log with the witnesses of `chain`."""
    roster = build_first_roster(
        enrolment=enrolment.sign_note(vendor_key),
        owner_key=owner_key.verifier.encode(),
        log_key=generate_signing_key(enrolment.origin, KeyType.ED25519).verifier.encode(),
        replicas=[Replica(key.verifier.encode()) for key in replica_keys],
        witnesses=chain.roster.witnesses,
    )
    return roster.sign_note(owner_key)
