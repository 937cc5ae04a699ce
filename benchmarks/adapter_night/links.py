"""Gives each site a network namespace and a shaped link, between a site router and a vendor router."""

import contextlib
import ctypes
import os
import random
import re
import socket
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

EMULATED_HOSTS_DIRECTORY = Path(__file__).parents[1] / "emulated_hosts"
NAMESPACE_DIRECTORY = Path("/run/netns")
_FORWARDING_FILE = Path("/proc/sys/net/ipv4/ip_forward")
RATES_MBIT = (4, 10, 30, 100, 300, 1000)
ROUND_TRIPS_MS = (20, 40, 80, 150, 250)
WORST_LINK_COUNT = 10
VENDOR_RATE_MBIT = 1000
BYTES_PER_MBIT = 125_000
ETHERNET_MTU = 1500
_INITIAL_WINDOW_BYTES = 10 * ETHERNET_MTU
_ROUTER_ADDRESS = "192.0.2.254"
_COUNTER_TABLE = "adapter_night_counters"
SITE_PREFIX = "198.18.0.0/16"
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


def enter_emulated_network(module_name: str, mtu: int = ETHERNET_MTU) -> None:
    """Run the module again under `emulated_hosts/run`, unless this process is already there."""
    if subprocess.check_output(["ip", "netns", "identify"], text=True).strip() != "site-router":
        # The link of `run` gets no delay, and carries only this process's own requests.
        script = EMULATED_HOSTS_DIRECTORY / "run"
        command = [script, "0", sys.executable, "-m", module_name, *sys.argv[1:]]
        os.execve(script, command, os.environ | {"MTU": str(mtu)})


def create_links(
    links: Sequence[Link], directory: Path, site_router: str, vendor_router: str, mtu: int = ETHERNET_MTU
) -> list[int]:
    """Return the delay processes' IDs. The routers limit the rates, so senders get no local backpressure."""
    program = directory / "delay_link"
    subprocess.run(["cc", "-O2", "-o", program, EMULATED_HOSTS_DIRECTORY / "delay_link.c"], check=True)
    with use_host(site_router):
        pids = [_create_delay(program, round_trip_ms, vendor_router, mtu) for round_trip_ms in ROUND_TRIPS_MS]
        for index, link in enumerate(links, 1):
            _create_host(link.host, f"access{index}", mtu)
            _limit_rate(site_router, f"up{link.round_trip_ms}", "src", link, index, mtu)
            _limit_rate(vendor_router, f"down{link.round_trip_ms}", "dst", link, index, mtu)
    return pids


def limit_vendor_rate(vendor_router: str | None, rate_mbit: float, mtu: int, device: str = "lan") -> None:
    """Limit what leaves by `device`. The router None is the caller's namespace."""
    bucket = f"rate {rate_mbit:.3f}mbit burst {_compute_burst_bytes(rate_mbit, mtu)} latency 50ms"
    _run_batch("tc", vendor_router, f"qdisc add dev {device} root tbf {bucket}")


def create_routers(site_router: str, vendor_router: str, mtu: int) -> None:
    """Attach both routers to the caller's namespace, which the sites' packets leave with its own address."""
    # The site router's link is unshaped, and carries only the requests of processes on that router itself.
    for router, device, address_offset in ((site_router, "sites", 0), (vendor_router, "vendor", 4)):
        own_address, router_address = (f"198.18.255.{address_offset + index}" for index in (1, 2))
        _run_batch(
            "ip",
            None,
            f"netns add {router}",
            f"link add {device} up mtu {mtu} type veth peer lan mtu {mtu} netns {router}",
            f"address add {own_address}/30 dev {device}",
        )
        _run_batch(
            "ip",
            router,
            "link set lo up",
            "link set lan up",
            f"address add {router_address}/30 dev lan",
            f"route add default via {own_address}",
        )
        with use_host(router):
            _FORWARDING_FILE.write_text("1")
    _run_batch("ip", None, f"route add {SITE_PREFIX} via {router_address}")
    _FORWARDING_FILE.write_text("1")
    rules = f"""table ip adapter_night_nat {{ chain postrouting {{
        type nat hook postrouting priority srcnat
        ip saddr {SITE_PREFIX} ip protocol tcp masquerade to :32768-60999
    }}; }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def _create_delay(program: Path, round_trip_ms: int, vendor_router: str, mtu: int) -> int:
    uplink, downlink, table = f"up{round_trip_ms}", f"down{round_trip_ms}", 1000 + round_trip_ms
    prefix = f"198.18.{16 * ROUND_TRIPS_MS.index(round_trip_ms)}.0/20"
    command = ["nice", "-n", "-15", program, uplink, downlink, str(500 * round_trip_ms)]
    process = subprocess.Popen(command, start_new_session=True)
    # Linux weighs sessions first. A late link process adds jitter, which ends TCP's slow start early.
    Path(f"/proc/{process.pid}/autogroup").write_text("-15")
    while downlink not in dict(socket.if_nameindex()).values() and process.poll() is None:
        time.sleep(0.01)
    _run_batch(
        "ip",
        None,
        f"link set {downlink} netns {vendor_router}",
        f"link set {uplink} up mtu {mtu} txqueuelen 20000",
        f"route add default dev {uplink} table {table}",
        f"rule add from {prefix} table {table}",
    )
    _run_batch(
        "ip",
        vendor_router,
        f"link set {downlink} up mtu {mtu} txqueuelen 20000",
        f"route add {prefix} dev {downlink}",
    )
    for router, device in ((None, uplink), (vendor_router, downlink)):
        _run_batch("tc", router, f"qdisc add dev {device} root handle 1: htb")
    return process.pid


def _create_host(host: str, device: str, mtu: int) -> None:
    # Linux counts the initial window in packets, so jumbo packets would otherwise shorten slow start.
    initial_window = max(2, round(_INITIAL_WINDOW_BYTES / mtu))
    _run_batch(
        "ip",
        None,
        f"netns add {host}",
        f"link add {device} address {_ROUTER_MAC} up type veth peer eth0 address {_SITE_MAC} netns {host}",
        f"link set {device} mtu {mtu}",
        f"route add {host} dev {device}",
        f"neighbour add {host} lladdr {_SITE_MAC} dev {device}",
    )
    _run_batch(
        "ip",
        host,
        "link set lo up",
        f"link set eth0 up mtu {mtu}",
        f"address add {host}/32 dev eth0",
        f"route replace local {host} dev eth0 table local congctl cubic",
        f"route add default via {_ROUTER_ADDRESS} dev eth0 onlink congctl cubic initcwnd {initial_window}",
        f"neighbour add {_ROUTER_ADDRESS} lladdr {_ROUTER_MAC} dev eth0",
    )


def _limit_rate(router: str, device: str, address_field: str, link: Link, class_index: int, mtu: int) -> None:
    """The queue holds one round trip of data, and at least 50 ms and ten packets."""
    class_id, burst_bytes = f"1:{class_index:x}", _compute_burst_bytes(link.rate_mbit, mtu)
    queue_bytes = max(10 * mtu, link.rate_mbit * BYTES_PER_MBIT * max(50, link.round_trip_ms) // 1000)
    bucket = f"rate {link.rate_mbit}mbit burst {burst_bytes} cburst {burst_bytes} quantum {mtu}"
    selector = f"protocol ip prio 1 u32 match ip {address_field} {link.host}"
    _run_batch(
        "tc",
        router,
        f"class add dev {device} parent 1: classid {class_id} htb {bucket}",
        f"qdisc add dev {device} parent {class_id} bfifo limit {queue_bytes}",
        f"filter add dev {device} parent 1: {selector} flowid {class_id}",
    )


def _compute_burst_bytes(rate_mbit: float, mtu: int) -> int:
    return max(2 * mtu, round(rate_mbit * BYTES_PER_MBIT / 500))  # 2 ms, and at least two packets.


def _run_batch(program: str, host: str | None, *commands: str) -> None:
    options = ["-n", host] if host else []
    subprocess.run([program, *options, "-batch", "-"], input="\n".join(commands), text=True, check=True)


def enter_host(host: str) -> None:
    """Move the calling thread, and the threads and processes that it then starts, to `host`'s namespace."""
    with (NAMESPACE_DIRECTORY / host).open("rb") as file:
        enter_namespace(file.fileno())


def enter_namespace(descriptor: int) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(descriptor, 0):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


@contextlib.contextmanager
def use_host(host: str) -> Iterator[None]:
    with Path("/proc/thread-self/ns/net").open("rb") as previous_namespace:
        enter_host(host)
        try:
            yield
        finally:
            enter_namespace(previous_namespace.fileno())


def read_sent_bytes(links: Sequence[Link]) -> list[int]:
    """Return what each site of `create_links` has sent, with headers and packets that its link dropped."""
    received_bytes = read_received_bytes()
    return [received_bytes[f"access{index + 1}"] for index in range(len(links))]


def count_forwarded_bytes(links: Sequence[Link]) -> None:
    """Count what each site sends through the caller's namespace, which follows both of its limits."""
    rules = "".join(f"ip saddr {link.host} counter\n" for link in links)
    table = (
        f"table ip {_COUNTER_TABLE} {{ chain forward {{ type filter hook forward priority 0\n{rules}}}; }}"
    )
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def read_forwarded_bytes() -> list[int]:
    """Return the counters of `count_forwarded_bytes`. They include headers, but no dropped packet."""
    text = subprocess.check_output(["nft", "list", "table", "ip", _COUNTER_TABLE], text=True)
    return list(map(int, re.findall(r"bytes (\d+)", text)))


def read_received_bytes() -> dict[str, int]:
    """Return the counter of each interface in the calling thread's namespace."""
    rows = (line.split() for line in Path("/proc/thread-self/net/dev").read_text().splitlines()[2:])
    return {row[0].removesuffix(":"): int(row[1]) for row in rows}
