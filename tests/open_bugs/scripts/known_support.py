"""Shared by the scripts in this directory: sites with negligible noise, `releaser serve`, and a loopback
S3 mock."""

import datetime
import hashlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import traceback
import urllib.request
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

import support

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
for _name in [name for name in os.environ if name.lower() in ("http_proxy", "https_proxy", "all_proxy")]:
    del os.environ[_name]

IS_CONTROL = "control" in sys.argv[1:]
COUNT_PLAN = (
    'privacy_unit = "contract_id"\n[[query]]\nname = "tasks"\nkind = "count"\nclip_norm = {clip_norm}\n'
)
TODAY = datetime.date.fromisoformat(support.CLOCK[:10])  # A Saturday.


class SetupError(Exception):
    """A step before the checked behaviour failed."""


def require_condition(condition, description):
    if not condition:
        raise SetupError(f"unmet precondition: {description}")
    return condition


def require_exit_code(result, *exit_codes):
    if result["exit_code"] not in (exit_codes or (0,)):
        raise SetupError(f"expected exit code {exit_codes or 0}, got {str(result)[:900]}")
    return result


def enter_network_namespace():
    """Execute the calling script again in a private network namespace, with only a loopback interface."""
    if not os.environ.get("IS_IN_PRIVATE_NAMESPACE"):
        options = ["--net"] + ["--map-root-user"] * bool(os.geteuid())
        environment = os.environ | {"IS_IN_PRIVATE_NAMESPACE": "1"}
        os.execvpe("unshare", ["unshare", *options, sys.executable, *sys.argv], environment)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def limit_bandwidth(ports, rate_mbit):
    """Limit each direction of each of `ports` to `rate_mbit`. Call `enter_network_namespace` first."""
    require_condition(os.environ.get("IS_IN_PRIVATE_NAMESPACE"), "the network namespace is private")
    commands = ["qdisc add dev lo root handle 1: htb"]
    for port_index, port in enumerate(ports, 1):
        for direction_index, direction in enumerate(("dport", "sport")):
            class_id = f"1:{port_index}{direction_index}"
            commands.append(
                f"class add dev lo parent 1: classid {class_id} htb rate {rate_mbit}mbit quantum 60000"
            )
            commands.append(
                f"filter add dev lo parent 1: protocol ip u32 match ip {direction} {port} 0xffff flowid {class_id}"
            )
    for command in commands:
        subprocess.run(["tc", *command.split()], check=True)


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


def get_window(age_days):
    return TODAY - datetime.timedelta(age_days)


@contextmanager
def start_site(plan_text, *extra_options, epsilon=1_000_000, site_count=1, executable=support.EXECUTABLE):
    """Yield a cluster of `site_count` sites. `cluster.outcomes` is the directory of days."""
    with tempfile.TemporaryDirectory() as name:
        cluster = support.Cluster(Path(name), 1)
        cluster.outcomes, cluster.executable = cluster.root / "outcomes", executable
        cluster.outcomes.mkdir()
        (plan_file := cluster.root / "plan.toml").write_text(plan_text)
        try:
            options = (
                "--sites",
                site_count,
                "--plan",
                plan_file,
                "--clock",
                support.CLOCK,
                "--epsilon",
                epsilon,
            )
            result = cluster.run_command("up", *options, *extra_options)
            require_condition(result["exit_code"] == 0, f"the cluster starts: {result}")
            yield cluster
        finally:
            cluster.run_command("down")
            for node in cluster.nodes.values():
                shutil.rmtree(node["runtime_dir"], ignore_errors=True)


def approve_plan(cluster, plan_text, site=support.SITE):
    (plan_file := cluster.root / "next-plan.toml").write_text(plan_text)
    return require_exit_code(cluster.run_as("owner", "policy", "approve-plan", plan_file, "--yes", site=site))


def write_text_file(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


def format_unit_csv(units):
    return "contract_id,verdict\n" + "".join(f"{unit},accepted\n" for unit in units)


def release_day(cluster, window, *options):
    return cluster.run_as("releaser", "release", cluster.outcomes / str(window), "--window", window, *options)


def seal_day(cluster, window, *options):
    return support.run_cli("outcomes", "seal", cluster.outcomes / str(window), *options)


def list_audited_releases(cluster):
    """Return the rows of the owner's audit."""
    result = cluster.run_as("auditor", "audit")
    require_condition("releases" in result, f"the audit lists the releases: {result}")
    return result["releases"]


def fetch_release_values(cluster, window, query_name):
    """Return the logged values of a query without `tensors`, or None if it has no release for `window`."""
    for row in list_audited_releases(cluster):
        if (row["window"], row["query"]) == (str(window), query_name):
            return cluster.run_as("auditor", "audit", "show", row["index"])["values"]
    return None


def run_scheduler(cluster, attempt_count=3, location=None, **extra_settings):
    """Run `releaser serve` for `attempt_count` attempts, and return its distinct warnings and errors."""
    with socket.create_server((support.HOST, 0)) as listener:
        address = f"{support.HOST}:{listener.getsockname()[1]}"
    settings = {"uri": location} if location else {"directory": str(cluster.outcomes)}
    settings |= {"metrics_listen": address, "retry_interval_seconds": 4} | extra_settings
    config_path, log_path = (
        cluster.get_config("releaser").with_name("scheduled.toml"),
        cluster.root / "releaser.log",
    )
    lines = "".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items())
    config_path.write_text(
        f"{cluster.get_config('releaser').read_text()}\n[schedule]\nequal_rows = \x22count\x22\n{lines}"
    )

    def has_finished_attempts():
        with suppress(OSError):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            page = opener.open(f"http://{address}/metrics", timeout=5).read().decode()
            match = re.search(r"(?m)^egressgate_releaser_attempts_total (\S+)", page)
            return match and float(match[1]) >= attempt_count
        return False

    with log_path.open("w") as log_file:
        process = subprocess.Popen(
            [cluster.executable, "releaser", "serve", "--config", config_path], stderr=log_file
        )
    try:
        is_finished = support.wait_until(has_finished_attempts, 90)
    finally:
        process.kill()
        process.wait()
    require_condition(is_finished, f"{attempt_count} attempts in 90 s: {log_path.read_text()[-800:]}")
    records = [json.loads(line) for line in log_path.read_text().splitlines() if line.startswith("{")]
    messages = (
        record["message"].replace(str(cluster.root), "") for record in records if record["level"] != "info"
    )
    return list(dict.fromkeys(messages))


def find_free_port():
    with socket.socket() as listener:
        listener.bind((support.HOST, 0))
        return listener.getsockname()[1]


@contextmanager
def run_postgres_server():
    """Yield the superuser's URI of a new server that listens on loopback."""
    search_path = os.pathsep.join([os.environ["PATH"], *map(str, Path("/usr/lib/postgresql").glob("*/bin"))])
    program_directory = (
        Path(require_condition(shutil.which("initdb", path=search_path), "initdb exists")).resolve().parent
    )
    user, port = (
        "nobody" if os.geteuid() == 0 else None,
        find_free_port(),
    )  # The server refuses to run as root.
    with tempfile.TemporaryDirectory() as name:
        if user:
            shutil.chown(name, user)
        command = [
            program_directory / "initdb",
            *["--no-sync", "--no-locale", "-E", "UTF8", "--auth=trust", "-U", "postgres", "data"],
        ]
        subprocess.run(command, cwd=name, user=user, check=True, stdout=subprocess.DEVNULL)
        command = [
            program_directory / "postgres",
            "-D",
            "data",
            "-F",
            "-h",
            support.HOST,
            "-p",
            str(port),
            "-k",
            "",
        ]
        with subprocess.Popen(command, cwd=name, user=user, stderr=subprocess.DEVNULL) as process:
            try:
                pid_path = Path(name, "data/postmaster.pid")
                is_ready = support.wait_until(lambda: pid_path.exists() and "\nready" in pid_path.read_text())
                require_condition(is_ready, "PostgreSQL accepts connections")
                yield f"postgresql://postgres@{support.HOST}:{port}/postgres"
            finally:
                process.send_signal(signal.SIGQUIT)


def execute_statements(uri, *statements):
    from adbc_driver_postgresql.dbapi import connect

    with connect(uri, autocommit=True) as connection, connection.cursor() as cursor:
        for statement in statements:
            cursor.execute(statement)


def is_node_ready(cluster, name):
    with suppress(OSError):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return opener.open(cluster.nodes[name]["metrics_url"] + "/readyz", timeout=2).status == 200
    return False


def run_on_node(cluster, name, *arguments):
    return support.run_cli("node", *arguments, "--config", cluster.nodes[name]["config_file"])


def restore_group(cluster, names, source_name, backup_file):
    """Follow "Restoring a group" in docs/backups.md."""
    cluster.kill_nodes(*names, is_reboot=True)
    cluster.replace_disks(*names)
    node_directory = Path(cluster.nodes[source_name]["data_dir"]).parent
    subprocess.run(["tar", "--extract", "--file", backup_file, "--directory", node_directory], check=True)
    require_exit_code(cluster.start_nodes(*names))


class StoreHandler(BaseHTTPRequestHandler):
    """Calls `server.intercept(self)` first. If that returns true, it has handled the request."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def handle_request(self):
        url = urlsplit(self.path)
        self.key, self.query = (
            unquote(url.path).removeprefix("/bucket").removeprefix("/"),
            dict(parse_qsl(url.query)),
        )
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with suppress(OSError):
            if not self.server.intercept(self):
                self.send_reply(*self.execute_request())

    do_GET = do_HEAD = do_PUT = do_DELETE = do_POST = handle_request  # noqa: N815

    def execute_request(self):
        """Apply the request to the store, and return (status, headers, body)."""
        with self.server.lock:
            return (
                self.access_object(self.server.objects)
                if self.key
                else self.list_objects(self.server.objects)
            )

    def access_object(self, objects):
        if self.command == "DELETE":
            objects.pop(self.key, None)
            return 204, {}, b""
        if self.command == "PUT":
            if self.headers["If-None-Match"] and self.key in objects:
                return 412, {}, b""
            if self.headers["If-Match"] and (
                self.key not in objects or self.headers["If-Match"] != get_etag(objects[self.key])
            ):
                return 412, {}, b""
            objects[self.key] = self.body
            return 200, {"ETag": get_etag(self.body)}, b""
        if (data := objects.get(self.key)) is None:
            return 404, {}, b""
        if self.headers.get("If-Match", get_etag(data)) != get_etag(data):
            return 412, {}, b""
        headers = {"ETag": get_etag(data), "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
        if match := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            first, last = int(match[1]), min(int(match[2]), len(data) - 1)
            return (
                206,
                headers | {"Content-Range": f"bytes {first}-{last}/{len(data)}"},
                data[first : last + 1],
            )
        return 200, headers, data

    def list_objects(self, objects):
        prefix, start_key = (
            self.query.get("prefix", ""),
            self.query.get("continuation-token") or self.query.get("start-after", ""),
        )
        keys, prefixes = sorted(key for key in objects if key.startswith(prefix) and key > start_key), set()
        if self.query.get("delimiter"):
            prefixes = {
                prefix + key[len(prefix) :].partition("/")[0] + "/"
                for key in keys
                if "/" in key[len(prefix) :]
            }
            keys = [key for key in keys if "/" not in key[len(prefix) :]]
        page = keys[: int(self.query.get("max-keys", 1000))]
        text = f"<IsTruncated>{str(len(keys) > len(page)).lower()}</IsTruncated>"
        if len(keys) > len(page):
            text += f"<NextContinuationToken>{escape(page[-1])}</NextContinuationToken>"
        for key in page:
            text += f"<Contents><Key>{escape(key)}</Key><Size>{len(objects[key])}</Size><ETag>{get_etag(objects[key])}</ETag>"
            text += "<LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
        text += "".join(
            f"<CommonPrefixes><Prefix>{escape(each)}</Prefix></CommonPrefixes>" for each in sorted(prefixes)
        )
        return 200, {}, f"<ListBucketResult>{text}</ListBucketResult>".encode()

    def send_head(self, status, headers, body):
        self.send_response(status)
        for name, value in ({"Content-Length": len(body)} | headers).items():
            self.send_header(name, str(value))
        self.end_headers()

    def send_reply(self, status, headers=None, body=b""):
        self.send_head(status, headers or {}, body)
        if self.command != "HEAD":
            self.wfile.write(body)
        return True

    def log_message(self, *_):
        pass


def get_etag(data):
    return f'"{hashlib.md5(data).hexdigest()}"'


class StoreServer(ThreadingHTTPServer):
    """An S3 mock in memory, with conditional writes."""

    request_queue_size = 512

    def __init__(self):
        super().__init__((support.HOST, 0), StoreHandler)
        self.objects, self.lock, self.intercept = {}, threading.Lock(), lambda request: False

    def handle_error(self, *_):
        if not isinstance(sys.exception(), OSError):
            traceback.print_exc()

    def build_url(self, key):
        query = f"endpoint_override={support.HOST}:{self.server_port}&scheme=http&region=us-east-1"
        return f"s3://dummy:dummysecret@bucket/{key}?{query}"


@contextmanager
def start_store():
    with StoreServer() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
