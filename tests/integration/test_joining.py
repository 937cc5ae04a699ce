"""The steps of docs/vendor-setup.md and docs/site-setup.md, run as written, in a directory for each party."""

import contextlib
import datetime
import json
import os
import re
import secrets
import shlex
import shutil
import string
import subprocess
import sys
from dataclasses import dataclass, field
from pathlib import Path

import pytest

from egressgate.cluster.ports import allocate_ports
from egressgate.cluster.runtime import generate_runtime_root
from egressgate.transport.certificates import create_authority, issue_tls_files
from egressgate.transport.interfaces import PeerIdentity
from tests.support import inspecting_proxy
from tests.support.cluster import wait_until, write_outcomes
from tests.support.soft_hsm import SoftToken

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"
PLAN = 'privacy_unit = "contract_id"\n[[query]]\nname = "tasks"\nkind = "count"\nclip_norm = 1\n'
# From the range that RFC 5737 reserves for examples. They exist only inside the test's namespaces.
VENDOR_HOST, PROXY_OUTER_HOST = "192.0.2.2", "192.0.2.1"
SITE_HOST, PROXY_INNER_HOST = "198.51.100.2", "198.51.100.1"


def read_steps(page_name: str, heading: str) -> list[list[str]]:
    """Return the commands of each shell block in the section `heading`."""
    section = (DOCS_DIRECTORY / page_name).read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    return [block.replace("\\\n", "").splitlines() for block in re.findall(r"```sh\n(.*?)```", section, re.S)]


@dataclass
class Party:
    directory: Path
    stack: contextlib.ExitStack
    host: str = "127.0.0.1"
    prefix: tuple[str, ...] = ()
    init_arguments: tuple[str, ...] = ()
    variables: dict[str, str] = field(default_factory=dict)

    def run_command(self, line: str, *, check: bool = True) -> subprocess.CompletedProcess[str]:
        ports = iter(allocate_ports(12))
        line = re.sub(r"\w+\.\w+\.example:\d+", lambda _: f"{self.host}:{next(ports)}", line)
        arguments = [*shlex.split(string.Template(line).substitute(self.variables)), "--json"]
        if "init" in arguments:
            runtime_root = generate_runtime_root()
            self.stack.callback(shutil.rmtree, runtime_root, ignore_errors=True)
            arguments += ["--runtime-root", str(runtime_root), *self.init_arguments]
        self.directory.mkdir(exist_ok=True)
        command = [*self.prefix, sys.executable, "-m", *arguments]
        result = subprocess.run(command, cwd=self.directory, capture_output=True, text=True, timeout=120)
        assert not check or result.returncode == 0, (line, result.stdout, result.stderr)
        return result

    def start_process(self, arguments: list[str], directory: Path) -> None:
        output_file = self.stack.enter_context((directory / "output.log").open("w"))
        process = subprocess.Popen(
            [*self.prefix, sys.executable, *arguments], cwd=directory, stdout=output_file, stderr=output_file
        )
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)

    def start_nodes(self, node_directories: list[str], examples: list[str]) -> None:
        """Copy each node's directory to a machine of its own, and serve it as the matching example does."""
        for node_directory in map(Path, node_directories):
            machine = self.directory.with_name(f"{self.directory.name}-{node_directory.name}")
            shutil.copytree(self.directory / node_directory, machine / node_directory.name)
            (example,) = [
                line for line in examples if f"--config {node_directory.name.rstrip('-0123456789')}" in line
            ]
            self.start_process(["-m", *example.split()[:-1], f"{node_directory.name}/node.toml"], machine)


def read_secrets(directory: Path) -> set[bytes]:
    contents = (path.read_bytes() for path in directory.rglob("*") if path.is_file())
    return {data for data in contents if b"PRIVATE" in data}


def follow_manual(vendor: Party, site: Party, start_proxy=lambda: None) -> None:
    vendor_init, vendor_serve = read_steps("vendor-setup.md", "Creating the services")
    (enrol,) = read_steps("vendor-setup.md", "Enrolling a site")
    site_init, join, site_serve, (doctor, release, audit) = read_steps("site-setup.md", "Joining")
    created = json.loads(vendor.run_command(*vendor_init).stdout)
    vendor.start_nodes(list(created["nodes"].values()), vendor_serve)
    start_proxy()

    site.run_command(*site_init)
    shutil.copy(site.directory / "acme" / "enrolment-request.json", vendor.directory)
    vendor.run_command(*enrol)
    shutil.copy(vendor.directory / "response.txt", site.directory)
    (site.directory / "plan.toml").write_text(PLAN)
    window = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=1)
    site.variables = {"VENDOR_KEY": created["vendor_key"], "WINDOW": str(window)}
    joined = [json.loads(site.run_command(line).stdout) for line in join][-1]
    site.start_nodes(list(joined["nodes"].values()), site_serve)

    wait_until(lambda: site.run_command(doctor, check=False).returncode == 0, timeout_seconds=180)
    write_outcomes(site.directory / "outcomes.csv")
    assert json.loads(site.run_command(release).stdout)["releases"][0]["status"] == "delivered"
    vendor.run_command("egressgate model merge --label first --config vendor/operator.toml")
    report = json.loads(site.run_command(audit).stdout)
    assert [row["model_version"] for row in report["releases"]] == [1]
    assert [witness["operator"] for witness in report["witnesses"] if witness["is_mandatory"]] == ["acme"]

    for name in ("enrolment-request.json", "response.txt"):
        assert b"PRIVATE" not in (vendor.directory / name).read_bytes()
    assert not read_secrets(vendor.directory) & read_secrets(site.directory)
    # A replica has its TLS key, its own key and the log key, and shares only the last.
    first, second = (read_secrets(site.directory.with_name(f"site-gate-{index}")) for index in (0, 1))
    assert (len(first), len(first & second)) == (3, 1)


def test_site_joins_by_following_the_manual(tmp_path):
    with contextlib.ExitStack() as stack:
        follow_manual(Party(tmp_path / "vendor", stack), Party(tmp_path / "site", stack))


def test_vendor_and_site_are_created_with_keys_that_are_already_in_a_token(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    token = SoftToken(tmp_path / "hsm", monkeypatch)
    vendor_key, model_log_key, owner_key = (
        str(token.create_linked_key(label, name=label)) for label in ("vendor", "model-log", "acme")
    )
    with contextlib.ExitStack() as stack:
        vendor_arguments = ("--vendor-key", vendor_key, "--owner-key", model_log_key)
        vendor = Party(tmp_path / "vendor", stack, init_arguments=vendor_arguments)
        follow_manual(vendor, Party(tmp_path / "site", stack, init_arguments=("--owner-key", owner_key)))
        successor_key = token.create_linked_key("successor")
        vendor.run_command(
            f"egressgate roster rotate-key owner --new-key {successor_key} --config vendor/operator.toml"
        )
    for directory in ("vendor/vendor/enrolment", "vendor/vendor/owner/keys", "site/acme/owner/keys"):
        assert [path.suffix for path in (tmp_path / directory).iterdir()] == [".pkcs11"]


@pytest.fixture
def namespaces():
    """Return command prefixes for vendor, proxy and site. Only the proxy has a route to both others."""
    names = [f"egressgate-{secrets.token_hex(4)}" for _ in range(3)]
    if os.geteuid() != 0 or shutil.which("ip") is None:
        pytest.skip("network namespaces need root and iproute2")

    def run_ip(line: str) -> None:
        subprocess.run(["ip", *line.split()], check=True, capture_output=True)

    with contextlib.ExitStack() as stack:
        vendor, proxy, site = names
        try:
            for name in names:
                run_ip(f"netns add {name}")
                stack.callback(run_ip, f"netns delete {name}")
                run_ip(f"-n {name} link set lo up")
            for name, link, host, proxy_host in (
                (vendor, "outer", VENDOR_HOST, PROXY_OUTER_HOST),
                (site, "inner", SITE_HOST, PROXY_INNER_HOST),
            ):
                run_ip(f"-n {proxy} link add {link} type veth peer name {link} netns {name}")
                for namespace, address in ((name, host), (proxy, proxy_host)):
                    run_ip(f"-n {namespace} address add {address}/24 dev {link}")
                    run_ip(f"-n {namespace} link set {link} up")
        except subprocess.CalledProcessError as error:
            pytest.skip(f"network namespaces are unavailable: {error.stderr.decode().strip()}")
        yield [("ip", "netns", "exec", name) for name in names]


def test_site_joins_from_behind_an_outbound_only_inspecting_proxy(tmp_path, namespaces):
    vendor_prefix, proxy_prefix, site_prefix = namespaces
    for prefix, host in ((vendor_prefix, SITE_HOST), (site_prefix, VENDOR_HOST)):
        assert subprocess.run([*prefix, "ip", "route", "get", host], capture_output=True).returncode != 0
    tls = issue_tls_files(
        create_authority("proxy"), tmp_path / "proxy", PeerIdentity("witness", "proxy"), [VENDOR_HOST]
    )
    proxy_address = f"{PROXY_INNER_HOST}:3128"

    with contextlib.ExitStack() as stack:
        proxy = Party(tmp_path / "proxy", stack, prefix=proxy_prefix)
        vendor_ca_file = tmp_path / "vendor" / "vendor" / "authority" / "ca.pem"
        proxy_arguments = [inspecting_proxy.__file__, proxy_address, ".", str(vendor_ca_file), VENDOR_HOST]
        site_arguments = ("--proxy", f"http://{proxy_address}", "--outbound-ca", str(tls.ca_file))
        follow_manual(
            Party(tmp_path / "vendor", stack, VENDOR_HOST, vendor_prefix),
            Party(tmp_path / "site", stack, SITE_HOST, site_prefix, site_arguments),
            lambda: proxy.start_process(proxy_arguments, proxy.directory),
        )
    targets = set((tmp_path / "proxy" / "output.log").read_text().splitlines())
    assert sum(target.startswith(VENDOR_HOST) for target in targets) == 12
