"""The night's roofline, from its bytes, links and cores, and from primitives that are timed in isolation."""

import contextlib
import ctypes
import os
import ssl
import subprocess
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks import primitives
from benchmarks.adapter_night.fair_sharing import compute_transfer_seconds
from benchmarks.adapter_night.inputs import (
    ADAPTER_QUERY_NAME,
    AdapterSite,
    count_gradient_bytes,
    count_payload_bytes,
)
from benchmarks.adapter_night.links import BYTES_PER_MBIT, Link
from benchmarks.fleet_clients import Form
from egressgate.transport.certificates import create_authority, issue_tls_files
from egressgate.transport.interfaces import PeerIdentity
from egressgate.transport.tls import create_client_context, create_server_context

_REPEAT_COUNT = 3  # The fastest counts, so that other load does not raise the roofline.
PACKET_OVERHEAD = 1514 / 1448  # Ethernet, IP and TCP headers.
_ROUND_TRIP_COUNT = 3  # The cosignatures, the entries, and the chunks with the receipt.
_MIN_SITE_LIMIT_SECONDS = 4  # Or a small, near site's ratio would measure only fixed costs.
_PACKED_TOTAL_BYTES = 3  # Of a site with few contracts.
_GATE_COPY_COUNT = 3
_STORED_COPY_COUNT = 6  # Three gate replicas and three shard replicas. All but the first arrive over TLS.


@dataclass(frozen=True)
class Rates:
    """Per second, and except for `synced_bytes`, for one core."""

    hashed_bytes: float
    tls_bytes: float  # Encrypted and decrypted.
    synced_bytes: float
    clipped_values: float
    native_samples: float
    opendp_samples: float


def get_form(kind: str) -> Form:
    """Return how the sites release in a night of `kind`."""
    return "serve" if kind.startswith("serve") else "command" if kind == "command" else "api"


@dataclass(frozen=True)
class SiteLimit:
    compute_seconds: float  # With all cores of the site's machine.
    shared_compute_seconds: float  # While the machine's other sites compute too.
    network_seconds: float  # Three round trips, and the transfer at max-min fair rates.

    def get_seconds(self, kind: str, *, shares_cores: bool = False) -> float:
        compute_seconds = self.shared_compute_seconds if shares_cores else self.compute_seconds
        return max(
            _MIN_SITE_LIMIT_SECONDS, self.network_seconds + (get_form(kind) != "serve") * compute_seconds
        )


@dataclass(frozen=True)
class Roofline:
    cpu_seconds: dict[str, float]  # By primitive, for one machine's sites and their work at the vendor.
    core_count: int
    disk_seconds: float
    vendor_link_seconds: float
    worst_link_seconds: float
    site_limits: dict[str, SiteLimit]

    def compute_seconds(self, kind: str) -> tuple[float, float]:
        """Return the sum of the compute and network stages, and the bound if they overlapped fully."""
        network_seconds = max(self.vendor_link_seconds, self.worst_link_seconds)
        if get_form(kind) == "serve":
            return network_seconds, network_seconds
        compute_seconds = max(sum(self.cpu_seconds.values()) / self.core_count, self.disk_seconds)
        return compute_seconds + network_seconds, max(compute_seconds, network_seconds)

    def list_terms(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).items() if name != "site_limits"}


def compute_network_seconds(links: Sequence[Link], size_bytes: int, vendor_mbit: float) -> dict[str, float]:
    """Return each site's round trips and its transfer at max-min fair rates, by the site's host."""
    size_mbit = size_bytes * PACKET_OVERHEAD / BYTES_PER_MBIT
    fair_seconds = compute_transfer_seconds([link.rate_mbit for link in links], size_mbit, vendor_mbit)
    return {link.host: _add_round_trips(fair_seconds[link.rate_mbit], link.round_trip_ms) for link in links}


def _add_round_trips(transfer_seconds: float, round_trip_ms: int) -> float:
    return transfer_seconds + _ROUND_TRIP_COUNT * round_trip_ms / 1000


def compute_roofline(
    sites: Sequence[AdapterSite],
    fleet: Sequence[AdapterSite],
    rates: Rates,
    core_count: int,
    vendor_mbit: float,
) -> Roofline:
    """`sites` share one machine's `core_count` cores, and `fleet` shares `vendor_mbit`."""
    plan, links = fleet[0].build_plan(), [site.link for site in fleet]
    value_count, payload_bytes = plan.get_query(ADAPTER_QUERY_NAME).size, count_payload_bytes(plan)
    statistic_value_count = sum(query.size for query in plan.queries) - value_count
    is_summed = fleet[0].input_format == "summed"
    totals_bytes = (_PACKED_TOTAL_BYTES if is_summed else 8) * value_count
    stored_bytes = (_GATE_COPY_COUNT if is_summed else _STORED_COPY_COUNT) * payload_bytes
    contract_bytes = count_gradient_bytes(fleet[:1]) / fleet[0].contract_count
    size_mbit = payload_bytes * PACKET_OVERHEAD / BYTES_PER_MBIT

    def compute_cpu_seconds(site_count: int, contract_count: int) -> dict[str, float]:
        sampling_seconds = value_count / rates.native_samples + statistic_value_count / rates.opendp_samples
        if is_summed:  # The site's own work: it verifies the part, and sends to two followers and the vendor.
            return {
                "input_hashing": site_count * totals_bytes / rates.hashed_bytes,
                "sampling": site_count * sampling_seconds,
                "transfer_hashing": site_count * stored_bytes / rates.hashed_bytes,
                "tls": site_count * (totals_bytes + stored_bytes - payload_bytes / 2) / rates.tls_bytes,
            }
        return {
            "input_hashing": contract_count * contract_bytes / rates.hashed_bytes,
            "clipping": contract_count * value_count / rates.clipped_values,
            "sampling": site_count * sampling_seconds,
            "transfer_hashing": site_count * (2 * totals_bytes + stored_bytes) / rates.hashed_bytes,
            "tls": site_count * (totals_bytes + stored_bytes - payload_bytes) / rates.tls_bytes,
        }

    network_seconds = compute_network_seconds(links, payload_bytes, vendor_mbit)
    cpu_seconds = compute_cpu_seconds(len(sites), sum(site.contract_count for site in sites))
    site_seconds = [sum(compute_cpu_seconds(1, site.contract_count).values()) / core_count for site in sites]
    return Roofline(
        cpu_seconds=cpu_seconds,
        core_count=core_count,
        disk_seconds=len(sites) * stored_bytes / rates.synced_bytes,
        vendor_link_seconds=_add_round_trips(
            len(fleet) * size_mbit / vendor_mbit, min(link.round_trip_ms for link in links)
        ),
        worst_link_seconds=max(
            _add_round_trips(size_mbit / link.rate_mbit, link.round_trip_ms) for link in links
        ),
        site_limits={
            site.directory.name: SiteLimit(
                seconds, sum(min(seconds, other) for other in site_seconds), network_seconds[site.link.host]
            )
            for site, seconds in zip(sites, site_seconds, strict=True)
        },
    )


def measure_rates(directory: Path) -> Rates:
    """`directory` must be on the disk that the nodes use."""
    library_file, source_file = directory / "clip_rows.so", Path(__file__).with_name("clip_rows.c")
    options = "-O3 -march=native -fassociative-math -fno-signed-zeros -fno-trapping-math -shared -fPIC"
    subprocess.run(["cc", *options.split(), "-o", library_file, source_file, "-lm"], check=True)
    tls = issue_tls_files(
        create_authority("benchmark"), directory / "tls", PeerIdentity("gate", "gate"), ["127.0.0.1"]
    )
    contexts = create_client_context(tls), create_server_context(tls, require_client_certificate=False)
    runs = []
    for _ in range(_REPEAT_COUNT):
        costs = primitives.measure_cryptography(1000) | primitives.measure_noise(2000)
        runs.append(
            {
                "hashed_bytes": 1e9 * costs["sha256_bulk"]["gigabytes_per_second"],
                "tls_bytes": _measure_tls_rate(*contexts),
                "synced_bytes": _measure_sync_rate(directory / "synced"),
                "clipped_values": _measure_clip_rate(ctypes.CDLL(str(library_file))),
                "native_samples": 1e6 / costs["native_gaussian"]["value_cpu_us"],
                "opendp_samples": 1e6 / costs["opendp_gaussian"]["value_cpu_us"],
            }
        )
    return Rates(**{name: round(max(run[name] for run in runs)) for name in runs[0]})


def _measure_tls_rate(client_context: ssl.SSLContext, server_context: ssl.SSLContext) -> float:
    to_client, to_server, record = ssl.MemoryBIO(), ssl.MemoryBIO(), bytes(16_384)
    client = client_context.wrap_bio(to_client, to_server, server_hostname="127.0.0.1")
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    for endpoint in (client, server) * 2:
        with contextlib.suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    return 1e6 * len(record) / primitives.measure_cpu_us(lambda: server.read(client.write(record)), 5000)


def _measure_sync_rate(path: Path) -> float:
    block, block_count = os.urandom(2**20), 128
    start_time = time.perf_counter()
    with path.open("wb", buffering=0) as file:
        file.writelines([block] * block_count)
        os.fdatasync(file.fileno())
    seconds = time.perf_counter() - start_time
    path.unlink()
    return block_count * len(block) / seconds


def _measure_clip_rate(library: ctypes.CDLL) -> float:
    rows, totals = np.random.default_rng(0).random((64, 2**20), np.float32), np.zeros(2**20, np.int64)
    cpu_us = primitives.measure_cpu_us(lambda: library.clip_rows(rows.ctypes, totals.ctypes, *rows.shape), 2)
    return 1e6 * rows.size / cpu_us
