"""Adds a network namespace and a shaped link for each site to the network of `emulated_hosts/run`."""

import contextlib
import ctypes
import os
import random
import socket
import subprocess
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

EMULATED_HOSTS_DIRECTORY = Path(__file__).parents[1] / "emulated_hosts"
RATES_MBIT = (4, 10, 30, 100, 300, 1000)
ROUND_TRIPS_MS = (20, 40, 80, 150, 250)
WORST_LINK_COUNT = 10
VENDOR_RATE_MBIT = 1000
BYTES_PER_MBIT = 125_000
_ROUTER_ADDRESS = "192.0.2.254"
VENDOR_PREFIX = "198.51.100.0/24"
# Neighbour entries are permanent, because all namespaces share a limit of 1,024 dynamic ones.
_ROUTER_MAC, _SITE_MAC = "02:00:00:00:00:01", "02:00:00:00:00:02"


@dataclass(frozen=True)
class Link:
    host: str  # The site's IP address, which is also the name of its namespace.
    rate_mbit: int  # In each direction.
    round_trip_ms: int


def choose_links(site_count: int, seed: int) -> list[Link]:
    """Links are independent of site sizes. Below 40 sites, a quarter is assigned the worst link."""
    generator = random.Random(seed)
    worst_indexes = generator.sample(range(site_count), min(WORST_LINK_COUNT, -(-site_count // 4)))
    links = []
    for index in range(site_count):
        rate_mbit, round_trip_ms = generator.choice(RATES_MBIT), generator.choice(ROUND_TRIPS_MS)
        if index in worst_indexes:
            rate_mbit, round_trip_ms = min(RATES_MBIT), max(ROUND_TRIPS_MS)
        subnet = 16 * ROUND_TRIPS_MS.index(round_trip_ms) + index // 250  # One /20 for each round trip.
        links.append(Link(f"198.18.{subnet}.{index % 250 + 1}", rate_mbit, round_trip_ms))
    return links


def create_links(links: Sequence[Link], directory: Path, stack: contextlib.ExitStack) -> list[int]:
    """Return the delay processes' IDs. The routers limit the rates, so senders get no local backpressure."""
    program = directory / "delay_link"
    subprocess.run(["cc", "-O2", "-o", program, EMULATED_HOSTS_DIRECTORY / "delay_link.c"], check=True)
    pids = [
        _create_delay(program, round_trip_ms, f"198.18.{16 * index}.0/20", stack)
        for index, round_trip_ms in enumerate(ROUND_TRIPS_MS)
    ]
    for index, link in enumerate(links, 1):
        _create_host(link.host, f"access{index}")
        _limit_rate("site-router", f"up{link.round_trip_ms}", "src", link, index)
        _limit_rate("vendor-router", f"down{link.round_trip_ms}", "dst", link, index)
    bucket = f"rate {VENDOR_RATE_MBIT}mbit burst {_compute_burst_bytes(VENDOR_RATE_MBIT)} latency 50ms"
    _run_batch("tc", "vendor-router", f"qdisc add dev lan root tbf {bucket}")
    return pids


def _create_delay(program: Path, round_trip_ms: int, prefix: str, stack: contextlib.ExitStack) -> int:
    uplink, downlink, table = f"up{round_trip_ms}", f"down{round_trip_ms}", 1000 + round_trip_ms
    command = ["nice", "-n", "-15", program, uplink, downlink, str(500 * round_trip_ms)]
    process = stack.enter_context(subprocess.Popen(command, start_new_session=True))
    stack.callback(process.terminate)
    # Linux weighs sessions first. A late link process adds jitter, which ends TCP's slow start early.
    Path(f"/proc/{process.pid}/autogroup").write_text("-15")
    while downlink not in dict(socket.if_nameindex()).values() and process.poll() is None:
        time.sleep(0.01)
    _run_batch(
        "ip",
        "site-router",
        f"link set {downlink} netns vendor-router",
        f"link set {uplink} up txqueuelen 20000",
        f"route add default dev {uplink} table {table}",
        f"rule add from {prefix} to {VENDOR_PREFIX} table {table}",
    )
    _run_batch(
        "ip",
        "vendor-router",
        f"link set {downlink} up txqueuelen 20000",
        f"route add {prefix} dev {downlink}",
    )
    for router, device in (("site-router", uplink), ("vendor-router", downlink)):
        _run_batch("tc", router, f"qdisc add dev {device} root handle 1: htb")
    return process.pid


def _create_host(host: str, device: str) -> None:
    _run_batch(
        "ip",
        None,
        f"netns add {host}",
        f"link add {device} address {_ROUTER_MAC} up type veth peer eth0 address {_SITE_MAC} netns {host}",
        f"route add {host} dev {device}",
        f"neighbour add {host} lladdr {_SITE_MAC} dev {device}",
    )
    _run_batch(
        "ip",
        host,
        "link set lo up",
        "link set eth0 up",
        f"address add {host}/32 dev eth0",
        f"route replace local {host} dev eth0 table local congctl cubic",
        f"route add default via {_ROUTER_ADDRESS} dev eth0 onlink congctl cubic",
        f"neighbour add {_ROUTER_ADDRESS} lladdr {_ROUTER_MAC} dev eth0",
    )


def _limit_rate(router: str, device: str, address_field: str, link: Link, class_index: int) -> None:
    """The queue holds one round trip of data, and at least 50 ms."""
    class_id, burst_bytes = f"1:{class_index:x}", _compute_burst_bytes(link.rate_mbit)
    queue_bytes = link.rate_mbit * BYTES_PER_MBIT * max(50, link.round_trip_ms) // 1000
    bucket = f"rate {link.rate_mbit}mbit burst {burst_bytes} cburst {burst_bytes} quantum 1500"
    selector = f"protocol ip prio 1 u32 match ip {address_field} {link.host}"
    _run_batch(
        "tc",
        router,
        f"class add dev {device} parent 1: classid {class_id} htb {bucket}",
        f"qdisc add dev {device} parent {class_id} bfifo limit {queue_bytes}",
        f"filter add dev {device} parent 1: {selector} flowid {class_id}",
    )


def _compute_burst_bytes(rate_mbit: int) -> int:
    return max(3000, rate_mbit * BYTES_PER_MBIT // 500)  # 2 ms, and at least two packets.


def _run_batch(program: str, host: str | None, *commands: str) -> None:
    options = ["-n", host] if host else []
    subprocess.run([program, *options, "-batch", "-"], input="\n".join(commands), text=True, check=True)


def enter_host(host: str) -> None:
    """Move the calling thread, and the threads and processes that it then starts, to `host`'s namespace."""
    with Path("/run/netns", host).open("rb") as file:
        if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), 0):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), file.name)


@contextlib.contextmanager
def use_host(host: str) -> Iterator[None]:
    enter_host(host)
    try:
        yield
    finally:
        enter_host("site-router")


def read_sent_bytes(links: Sequence[Link]) -> list[int]:
    """Return what each site of `create_links` has sent, with headers and packets that its link dropped."""
    rows = (line.split() for line in Path("/proc/thread-self/net/dev").read_text().splitlines()[2:])
    received_bytes = {row[0]: int(row[1]) for row in rows}
    return [received_bytes[f"access{index + 1}:"] for index in range(len(links))]
