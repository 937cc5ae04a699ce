"""A deployment that follows docs/vendor-setup.md and docs/site-setup.md, in a private network and mount
namespace.

Each node runs from a copy of its directory. Host names resolve through a private /etc/hosts. The scripts
need root, `unshare`, `ip` and `mount`. A simulated time also needs `cc`.
"""

import datetime
import json
import mmap
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from contextlib import contextmanager, suppress
from pathlib import Path

EXECUTABLE = str(Path(sys.executable).with_name("egressgate"))
PUBLIC_HOST, PUBLIC_ADDRESS = "gate.vendor.example", "127.0.1.100"
RELEASER_METRICS = "127.0.0.1:7608"
COUNT_PLAN = 'privacy_unit = "contract_id"\n[[query]]\nname = "tasks"\nkind = "count"\nclip_norm = 1.0\n'
CLOCK_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
static volatile int64_t *offset_ns;
static int (*real_clock_gettime)(clockid_t, struct timespec *);
int clock_gettime(clockid_t id, struct timespec *result) {
    if (!real_clock_gettime) {
        int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY);
        offset_ns = mmap(0, 8, PROT_READ, MAP_SHARED, descriptor, 0);
        close(descriptor);
        real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    }
    int status = real_clock_gettime(id, result);
    if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) {
        int64_t total_ns = result->tv_sec * 1000000000LL + result->tv_nsec + *offset_ns;
        result->tv_sec = total_ns / 1000000000LL;
        result->tv_nsec = total_ns % 1000000000LL;
    }
    return status;
}
time_t time(time_t *result) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (result) *result = now.tv_sec;
    return now.tv_sec;
}
int gettimeofday(struct timeval *result, void *zone) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    result->tv_sec = now.tv_sec;
    result->tv_usec = now.tv_nsec / 1000;
    return 0;
}
"""


class SetupError(Exception):
    pass


def enter_namespaces():
    """Execute the script again in new network and mount namespaces."""
    if os.environ.get("DEPLOYMENT_NAMESPACE") != "1":
        os.environ["DEPLOYMENT_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_script(check_promise):
    """`check_promise(has_trigger)` returns (is_kept, expected, got)."""
    try:
        enter_namespaces()
        is_kept, expected, got = check_promise("control" not in sys.argv[1:])
    except Exception:
        traceback.print_exc()
        print("expected: a completed set-up; got: the exception above")
        sys.exit(2)
    print(f"expected: {expected}; got: {got}")
    sys.exit(0 if is_kept else 1)


def wait_until(predicate, timeout_seconds=30, interval_seconds=0.1):
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return result


def require_condition(value, message):
    if not value:
        raise SetupError(message)
    return value


def fetch_text(url, timeout_seconds=2):
    with suppress(OSError):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return opener.open(url, timeout=timeout_seconds).read().decode()
    return None


def read_metrics(address):
    lines = (fetch_text(f"http://{address}/metrics") or "").splitlines()
    pairs = (line.rpartition(" ") for line in lines if not line.startswith("#"))
    return {name.removeprefix("egressgate_"): float(value) for name, _, value in pairs}


def find_program(name):
    return require_condition(shutil.which(name), f"{name} is not on PATH")


class Deployment:
    def __init__(self, root, start_time=None):
        self.root, self.vendor = root, root / "vendor"
        self.processes, self.commands, self.metrics_addresses, self.hosts = {}, {}, {}, {}
        self.environment = os.environ | {"AWS_EC2_METADATA_DISABLED": "true", "OPENBLAS_NUM_THREADS": "1"}
        self.offset_seconds, self.offset_map = 0.0, None
        for name in ("logs", "machines", "run"):
            (root / name).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", root / "run"], check=True)
        for name, text in (("hosts", ""), ("resolv.conf", "nameserver 127.0.0.1\n")):
            (root / name).write_text(text)
            subprocess.run(["mount", "--bind", root / name, f"/etc/{name}"], check=True)
        threading.Thread(target=self._serve_dns, daemon=True).start()
        self.add_host("localhost", "127.0.0.1")
        self.add_host(PUBLIC_HOST, PUBLIC_ADDRESS)
        if start_time:
            self._install_clock(start_time)

    def _serve_dns(self):
        """Answer A queries from `hosts`, for programs that have their own resolver."""
        server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        server.bind(("127.0.0.1", 53))
        while True:
            query, client = server.recvfrom(4096)
            offset, labels = 12, []
            while query[offset]:
                labels.append(query[offset + 1 : offset + 1 + query[offset]].decode().lower())
                offset += query[offset] + 1
            addresses = [
                address for names, address in list(self.hosts.items()) if ".".join(labels) in names.split()
            ]
            answers = addresses if query[offset + 1 : offset + 3] == b"\0\1" else []
            header = query[:2] + struct.pack(">5H", 0x8180 if addresses else 0x8183, 1, len(answers), 0, 0)
            records = b"".join(
                struct.pack(">HHHIH", 0xC00C, 1, 1, 1, 4) + socket.inet_aton(address) for address in answers
            )
            server.sendto(header + query[12 : offset + 5] + records, client)

    def _install_clock(self, start_time):
        library, offset_file = self.root / "clock.so", self.root / "clock.bin"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-O2", "-w", "-o", library, "-xc", "-", "-ldl"],
            input=CLOCK_SOURCE.encode(),
            check=True,
        )
        offset_file.write_bytes(bytes(8))
        with offset_file.open("r+b") as file:
            self.offset_map = mmap.mmap(file.fileno(), 8)
        self.environment |= {"LD_PRELOAD": str(library), "CLOCK_OFFSET_FILE": str(offset_file)}
        self.set_time(start_time)

    def set_time(self, value):
        """Set the wall clock of every process of the deployment."""
        self.offset_seconds = datetime.datetime.fromisoformat(str(value)).timestamp() - time.time()
        self.offset_map[:] = struct.pack("q", int(self.offset_seconds * 1e9))
        (self.root / "offset.tmp").write_text(f"{self.offset_seconds!r}\n")
        (self.root / "offset.tmp").rename(self.root / "offset")

    def get_time(self):
        return time.time() + self.offset_seconds

    def add_host(self, name, address=None):
        self.hosts[name] = address or f"127.0.1.{len(self.hosts) + 1}"
        self.write_hosts()
        return name

    def write_hosts(self):
        with (self.root / "hosts").open("r+") as file:
            file.write("".join(f"{address} {name}\n" for name, address in self.hosts.items()))
            file.truncate()

    def run_cli(self, *arguments, is_required=False, timeout_seconds=200):
        command = [EXECUTABLE, *map(str, arguments), "--json"]
        process = subprocess.run(
            command,
            capture_output=True,
            text=True,
            env=self.environment,
            cwd=self.root,
            timeout=timeout_seconds,
        )
        result = json.loads(process.stdout) if process.stdout.strip() else {"error": process.stderr[-800:]}
        require_condition(
            process.returncode == 0 or not is_required,
            f"{arguments} exited with {process.returncode}: {result}",
        )
        return result | {"exit_code": process.returncode}

    def start_process(self, name, command=None, **options):
        if command:
            self.commands[name] = command, options
        command, options = self.commands[name]
        with (self.root / "logs" / f"{name}.log").open("ab") as log:
            options = {"env": self.environment, "cwd": self.root} | options
            self.processes[name] = subprocess.Popen(
                list(map(str, command)), stdout=log, stderr=log, start_new_session=True, **options
            )
        return self.processes[name]

    def send_signal(self, name, signal_number):
        with suppress(ProcessLookupError):
            if self.processes[name].poll() is None:
                os.killpg(self.processes[name].pid, signal_number)

    def kill_process(self, name):
        self.send_signal(name, signal.SIGKILL)
        self.processes[name].wait()

    def read_log(self, name):
        return (self.root / "logs" / f"{name}.log").read_text()

    def start_node(self, name, source, program, metrics_address):
        shutil.copytree(source, directory := self.root / "machines" / name, symlinks=True)
        self.metrics_addresses[name] = metrics_address
        self.start_process(name, [EXECUTABLE, program, "serve", "--config", directory / "node.toml"])

    def wait_until_ready(self, names, timeout_seconds=90):
        for name in names:
            is_ready = wait_until(
                lambda: fetch_text(f"http://{self.metrics_addresses[name]}/readyz") is not None,
                timeout_seconds,
            )
            require_condition(is_ready, f"{name} is not ready: {self.read_log(name)[-1500:]}")

    def find_leader(self, names):
        return wait_until(
            lambda: next(
                (name for name in names if read_metrics(self.metrics_addresses[name]).get("raft_is_leader")),
                None,
            )
        )

    def create_vendor(self, *options, witness_count=4, balancer=None, public_url=f"https://{PUBLIC_HOST}"):
        groups = {
            "witness": ("w", witness_count, 7400),
            "shard-0": ("a", 3, 7440),
            "model-log": ("m", 3, 7460),
        }
        addresses = {
            group: [
                (self.add_host(f"{prefix}{index}.vendor.example"), port + 3 * index) for index in range(count)
            ]
            for group, (prefix, count, port) in groups.items()
        }
        lists = [",".join(f"{host}:{port}" for host, port in each) for each in addresses.values()]
        result = self.run_cli(
            "vendor",
            "init",
            "--dir",
            "vendor",
            "--name",
            "vendor.example",
            "--witnesses",
            lists[0],
            "--shard",
            lists[1],
            "--model-log",
            lists[2],
            "--runtime-root",
            self.root / "run",
            *(["--public-url", public_url] if balancer else []),
            *options,
            is_required=True,
        )
        self.vendor_key, self.vendor_nodes = result["vendor_key"], []
        for group, members in addresses.items():
            for index, (_, port) in enumerate(members):
                self.vendor_nodes.append(name := f"{group}-{index}")
                self.start_node(
                    name,
                    self.vendor / name,
                    "witness" if group == "witness" else "aggregator",
                    f"127.0.0.1:{port + 2}",
                )
        if balancer:
            shutil.copytree(self.vendor / "balancer", self.root / "machines/balancer", symlinks=True)
            self.start_balancer(balancer)
        self.wait_until_ready(self.vendor_nodes)

    def start_balancer(self, program):
        directory = self.root / "machines/balancer"
        if program == "nginx":
            config = directory / "nginx.conf"
            config.write_text(config.read_text().replace("worker_processes auto", "worker_processes 1"))
            command = [
                find_program("nginx"),
                "-p",
                directory,
                "-c",
                "nginx.conf",
                "-e",
                "stderr",
                "-g",
                "daemon off;",
            ]
        else:
            command = [
                find_program("haproxy"),
                "-W",
                "-f",
                directory / "haproxy.cfg",
                "-f",
                directory / "backends.conf",
            ]
        return self.start_process("balancer", command)

    def create_site(
        self,
        name,
        plan,
        *init_options,
        join_options=("--epsilon", "1000000"),
        has_witness=False,
        first_port=7500,
    ):
        replicas = [
            f"{self.add_host(f'g{index}.{name}.example')}:{first_port + 3 * index}" for index in range(3)
        ]
        witness = (
            ["--witness", f"{self.add_host(f'w.{name}.example')}:{first_port + 9}"] if has_witness else []
        )
        (plan_file := self.root / f"{name}-plan.toml").write_text(plan)
        self.run_cli(
            "site",
            "init",
            "--dir",
            name,
            "--name",
            name,
            "--replicas",
            ",".join(replicas),
            *witness,
            "--runtime-root",
            self.root / "run",
            *init_options,
            is_required=True,
        )
        self.run_cli(
            "vendor",
            "enrol",
            f"{name}/enrolment-request.json",
            "--output",
            f"{name}-response.txt",
            "--config",
            "vendor/operator.toml",
            is_required=True,
        )
        self.run_cli(
            "site",
            "join",
            f"{name}-response.txt",
            "--dir",
            name,
            "--vendor-key",
            self.vendor_key,
            "--plan",
            plan_file,
            *join_options,
            is_required=True,
        )
        gates = [f"{name}-gate-{index}" for index in range(3)]
        for index, gate in enumerate(gates):
            self.start_node(
                gate, self.root / name / f"gate-{index}", "gate", f"127.0.0.1:{first_port + 3 * index + 2}"
            )
        if has_witness:
            self.start_node(
                f"{name}-witness", self.root / name / "witness", "witness", f"127.0.0.1:{first_port + 11}"
            )
        self.wait_until_ready(gates)
        return gates

    def copy_client(self, site, role, machine=None):
        """Copy the files that docs/site-setup.md gives to the machine of `role`. Return its configuration file."""
        directory = self.root / "machines" / (machine or f"{site}-{role}")
        shutil.copytree(self.root / site / role, directory / role)
        for name in (f"{role}.toml", "trust.toml"):
            shutil.copy(self.root / site / name, directory)
        return directory / f"{role}.toml"

    def start_releaser(self, site, schedule, metrics_address=RELEASER_METRICS):
        config_file = self.copy_client(site, "releaser")
        config_file.write_text(
            f'{config_file.read_text()}\n[schedule]\nequal_rows = \x22count\x22\nmetrics_listen = "{metrics_address}"\n{schedule}\n'
        )
        self.metrics_addresses[name := f"{site}-releaser"] = metrics_address
        self.start_process(name, [EXECUTABLE, "releaser", "serve", "--config", config_file])
        return config_file

    def write_day(self, window, unit_count, directory="outcomes"):
        (day := self.root / directory / str(window)).mkdir(parents=True, exist_ok=True)
        (day / "rows.csv").write_text(
            "contract_id,verdict\n" + "".join(f"c{index},accepted\n" for index in range(unit_count))
        )
        self.run_cli("outcomes", "seal", day, is_required=True)
        return day

    def stop_processes(self):
        for name in self.processes:
            self.kill_process(name)
        subprocess.run(["umount", self.root / "run"])


@contextmanager
def create_deployment(start_time=None):
    with tempfile.TemporaryDirectory() as name:
        deployment = Deployment(Path(name), start_time)
        try:
            yield deployment
        finally:
            if log_directory := os.environ.get("DEPLOYMENT_LOG_DIRECTORY"):
                shutil.copytree(deployment.root / "logs", log_directory, dirs_exist_ok=True)
            deployment.stop_processes()
