"""Shared by the reproduction scripts: a `cluster up` wrapper and a loopback TCP proxy. Standard library
only.

Run a script with the Python of the environment in which egressgate is installed.
"""

import asyncio
import base64
import datetime
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from contextlib import contextmanager, suppress
from pathlib import Path

EXECUTABLE = str(Path(sys.executable).with_name("egressgate"))
HOST, SITE, CLOCK = "127.0.0.1", "site-0000", "2027-02-20T12:00:00Z"
GATES = [f"{SITE}-gate-{index}" for index in range(3)]
SHARDS = [f"shard-0-{index}" for index in range(3)]
WITNESSES = [f"witness-{index}" for index in range(4)]
PLAN = """privacy_unit = "contract_id"
[[query]]
name = "update"
kind = "vector_sum"
column = "update"
dimension = {dimension}
clip_norm = 1.0
"""


def run_cli(*arguments, executable=EXECUTABLE):
    """Return the command's JSON output with `exit_code` and `seconds` added."""
    start = time.monotonic()
    process = subprocess.run([executable, *map(str, arguments), "--json"], capture_output=True, text=True)
    result = json.loads(process.stdout) if process.stdout.strip() else {"error": process.stderr[-500:]}
    return result | {"exit_code": process.returncode, "seconds": round(time.monotonic() - start, 2)}


def get_port(url):
    return int(url.rpartition(":")[2])


def wait_until(predicate, timeout_seconds=30):
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return result


def describe_result(result):
    statuses = sorted(
        {
            (each.get("status"), each.get("reason") or "")
            for each in result.get("releases", [])
            if "status" in each
        }
    )
    return f"exit code {result['exit_code']} after {result['seconds']} s {str(result.get('error') or statuses or '')[:330]}"


class Proxy:
    """A CONNECT proxy and TCP relays. It connects only to loopback ports in `node_names`.

    `rules` maps (source pattern, target pattern) to "blackhole", "reset" or "mtu-blackhole", which stalls a connection
    at its first large write. All uploads share `upload_bytes_per_second`. A connection that was idle for
    `idle_timeout_seconds`, or that predates `flush_time`, gets `idle_action`; new connections still work.
    """

    def __init__(self, node_names):
        self.node_names, self.rules = node_names, {}
        self.idle_timeout_seconds, self.idle_action, self.flush_time = float("inf"), "blackhole", 0.0
        self.upload_bytes_per_second, self.link_free_time = None, 0.0
        self.transfers = []  # (time, source, target, size_bytes) of each forwarded request chunk.
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.tasks = set()
        self.port = self.start_server(self.serve_tunnel)

    def start_server(self, handler):
        server = asyncio.run_coroutine_threadsafe(asyncio.start_server(handler, HOST, 0), self.loop).result()
        return server.sockets[0].getsockname()[1]

    def add_relay(self, source, port):
        return self.start_server(lambda reader, writer: self.serve_relay(source, port, reader, writer))

    async def serve_tunnel(self, reader, writer):
        with suppress(OSError, EOFError):
            head = (await reader.readuntil(b"\r\n\r\n")).decode()
            source = base64.b64decode(re.search(r"Basic (\S+)", head)[1]).decode().partition(":")[0]
            await self.serve_relay(
                source, get_port(head.split()[1]), reader, writer, b"HTTP/1.1 200 OK\r\n\r\n"
            )

    async def serve_relay(self, source, port, reader, writer, greeting=b""):
        self.tasks.add(asyncio.current_task())
        target, writers = self.node_names[port], [writer]
        open_time = last_data_time = time.monotonic()
        action = None

        async def forward_bytes(input_stream, output_stream):
            nonlocal last_data_time, action
            while data := await input_stream.read(8192 if self.upload_bytes_per_second else 1 << 20):
                now = time.monotonic()
                if self.upload_bytes_per_second and input_stream is reader:
                    self.link_free_time = (
                        max(now, self.link_free_time) + len(data) / self.upload_bytes_per_second
                    )
                    await asyncio.sleep(self.link_free_time - now)
                if (
                    input_stream is reader
                    and len(data) > 4000
                    and self.find_rule(source, target) == "mtu-blackhole"
                ):
                    action = "blackhole"
                if now - last_data_time > self.idle_timeout_seconds or open_time < self.flush_time:
                    action = action or self.idle_action
                while (rule := self.find_rule(source, target)) == "blackhole":  # noqa: ASYNC110
                    await asyncio.sleep(0.02)  # TCP retransmits the data once the rule is removed.
                if "reset" in (action, rule):
                    writer.get_extra_info("socket").setsockopt(
                        socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
                    )
                    return
                if action is None:
                    last_data_time = time.monotonic()
                    if input_stream is reader:
                        self.transfers.append((now, source, target, len(data)))
                    output_stream.write(data)
                    await output_stream.drain()

        with suppress(OSError):
            upstream_reader, upstream_writer = await asyncio.open_connection(HOST, port)
            writers.append(upstream_writer)
            writer.write(greeting)
            tasks = [
                asyncio.create_task(forward_bytes(*pair))
                for pair in ((reader, upstream_writer), (upstream_reader, writer))
            ]
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        for each in writers:
            each.close()
        self.tasks.discard(asyncio.current_task())

    def find_rule(self, source, target):
        rules = list(self.rules.items())
        return next(
            (rule for (a, b), rule in rules if re.fullmatch(a, source) and re.fullmatch(b, target)), None
        )


class Cluster:
    """Signals only the process IDs that `cluster status` reports for its own directory."""

    def __init__(self, root, dimension):
        self.root, self.directory, self.outcomes = root, root / "cluster", root / "outcomes.jsonl"
        self.outcomes.write_text(json.dumps({"contract_id": "c1", "update": [0.001] * dimension}) + "\n")
        self.window_count, self.nodes, self.executable = 0, {}, EXECUTABLE

    def run_command(self, *arguments):
        result = run_cli("cluster", *arguments, "--dir", self.directory, executable=self.executable)
        self.refresh_nodes()
        return result

    def refresh_nodes(self):
        status = run_cli("cluster", "status", "--dir", self.directory, executable=self.executable)
        self.nodes = {node["name"]: node for node in status["nodes"]}

    def get_config(self, role, site=SITE):
        return self.directory / ("vendor" if role == "operator" else f"sites/{site}") / f"{role}.toml"

    def run_as(self, role, *arguments, site=SITE):
        return run_cli(*arguments, "--config", self.get_config(role, site), executable=self.executable)

    def read_metric(self, name, metric):
        with suppress(OSError):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            page = opener.open(self.nodes[name]["metrics_url"] + "/metrics", timeout=1).read().decode()
            return float(page.partition(f"\negressgate_{metric} ")[2].partition("\n")[0] or 0)
        return None

    def find_leader(self, names=GATES):
        return wait_until(
            lambda: next((name for name in names if self.read_metric(name, "raft_is_leader")), None)
        )

    def list_log_messages(self, name, pattern=""):
        lines = Path(self.nodes[name]["log_file"]).read_text().splitlines()
        return [line for line in lines if re.search(pattern, line)]

    def kill_nodes(self, *names, is_reboot=False):
        self.refresh_nodes()
        for name in names:
            if self.nodes[name]["pid"]:
                with suppress(ProcessLookupError):
                    os.kill(self.nodes[name]["pid"], signal.SIGKILL)
        time.sleep(0.3)
        for name in names if is_reboot else ():
            shutil.rmtree(self.nodes[name]["runtime_dir"], ignore_errors=True)

    def start_nodes(self, *names):
        return self.run_command("start", *names)

    def save_disks(self, *names, label="backup"):
        """Take crash-consistent copies."""
        self.refresh_nodes()
        pids = [self.nodes[name]["pid"] for name in names if self.nodes[name]["pid"]]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(0.05)
        for name in names:
            shutil.copytree(self.nodes[name]["data_dir"], self.root / label / name)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    def replace_disks(self, *names, label=None):
        """Restore the copies under `label`, or empty the directories. The nodes must be stopped."""
        for name in names:
            shutil.rmtree(self.nodes[name]["data_dir"])
            if label:
                shutil.copytree(self.root / label / name, self.nodes[name]["data_dir"])

    def route_gates_through_proxy(self):
        """Set `outbound.proxy_url` in each gate's node.toml, and restart the gates."""
        self.kill_nodes(*GATES)
        for index, name in enumerate(GATES):
            path = self.directory / f"sites/{SITE}/gate-{index}/node.toml"
            line = f'proxy_url = "http://{name}:unused@{HOST}:{self.proxy.port}"'
            path.write_text(path.read_text().replace("[outbound]", f"[outbound]\n{line}"))
        self.start_nodes(*GATES)

    def route_client_through_relays(self, role, names=GATES):
        """Replace the URLs of `names` in the configuration of `role` with relay URLs."""
        text = self.get_config(role).read_text()
        for url in (self.nodes[name]["url"] for name in names):
            text = text.replace(f'"{url}"', f'"https://{HOST}:{self.proxy.add_relay(role, get_port(url))}"')
        self.get_config(role).write_text(text)

    def allocate_window(self):
        self.window_count += 1
        return datetime.date.fromisoformat(CLOCK[:10]) - datetime.timedelta(self.window_count)

    def release_window(self, window=None, timeout_seconds=60, site=SITE):
        options = "--window", window or self.allocate_window(), "--timeout", timeout_seconds
        return self.run_as("releaser", "release", self.outcomes, *options, site=site)


@contextmanager
def start_cluster(*options, dimension=7, site_count=1, executable=EXECUTABLE):
    with tempfile.TemporaryDirectory() as name:
        cluster = Cluster(Path(name), dimension)
        cluster.executable = executable
        (plan_file := cluster.root / "plan.toml").write_text(PLAN.format(dimension=dimension))
        try:
            result = cluster.run_command(
                "up", "--sites", site_count, "--plan", plan_file, "--clock", CLOCK, *options
            )
            assert result["exit_code"] == 0, result
            cluster.proxy = Proxy({get_port(node["url"]): name for name, node in cluster.nodes.items()})
            yield cluster
        finally:
            cluster.run_command("down")
            for node in cluster.nodes.values():
                shutil.rmtree(node["runtime_dir"], ignore_errors=True)
