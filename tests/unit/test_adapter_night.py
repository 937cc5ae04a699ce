"""The adapter night's checks reject wrong answers, and its probes and roofline match their definitions."""

import datetime
import inspect
import pkgutil
import subprocess
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from benchmarks.adapter_night.checks import check_adapter, check_totals
from benchmarks.adapter_night.fair_sharing import compute_link_share, compute_transfer_seconds
from benchmarks.adapter_night.inputs import AdapterSite, list_adapter_sites, write_day
from benchmarks.adapter_night.phases import GATE_PROBES, RELEASER_PROBES, Span, compute_phase_seconds
from benchmarks.adapter_night.roofline import Rates, compute_roofline
from benchmarks.fleet_measurements import label_processes
from egressgate.privacy.block_encoding import encode_blocks
from egressgate.releaser import compute_totals

SIGMA = 0.05
RATES = Rates(1.77e9, 1.58e9, 1.83e9, 2.07e9, 3.9e6, 84e3)


def list_sites(directory: Path, site_count: int, max_contract_count: int, rank: int) -> list[AdapterSite]:
    sizes = {"site_count": site_count, "max_contract_count": max_contract_count, "rank": rank}
    return list_adapter_sites(directory, directory, **sizes, dtype="float32", seed=1)


def encode_values(values: np.ndarray) -> bytes:
    return encode_blocks(np.rint(values * 2**30).astype(np.int64), "int8")


def test_adapter_check_accepts_only_the_reference_with_the_stated_noise() -> None:
    expected, noise = np.random.default_rng(0).normal(0, [[SIGMA / 20], [SIGMA]], (2, 2**18))
    assert check_adapter(encode_values(expected + noise), expected, 1, SIGMA) == pytest.approx(1, abs=0.005)
    for statistic, values in {
        "sigma": expected + 0.98 * noise,
        "error along the reference": noise,
        "mean error": expected + noise + SIGMA / 20,
        "largest error": expected + np.append(noise[1:], 9 * SIGMA),
    }.items():
        with pytest.raises(ValueError, match=f"adapter's {statistic} has"):
            check_adapter(encode_values(values), expected, 1, SIGMA)


def test_totals_check_rejects_one_wrong_value(tmp_path: Path) -> None:
    [site], window = list_sites(tmp_path, 1, 6, rank=1), datetime.date(2027, 1, 1)
    reference, plan = write_day(site, window), site.build_plan()
    totals = compute_totals(plan, site.outcome_file / str(window)).payloads
    check_totals(plan, totals, reference, site.contract_count)
    reference["adapter"][-1] += 1e-7
    with pytest.raises(ValueError, match="query 'adapter'"):
        check_totals(plan, totals, reference, site.contract_count)


@pytest.mark.parametrize("target", [*RELEASER_PROBES.values(), *GATE_PROBES.values()])
def test_probe_names_a_coroutine_of_the_product(target: str) -> None:
    assert inspect.iscoroutinefunction(pkgutil.resolve_name(target))


def test_phases_partition_the_interval() -> None:
    spans = [
        Span("chunks", 0, 5),  # Of an earlier night.
        Span("reading", 11, 13),
        Span("replication", 14, 19),
        Span("noise", 15, 17),
        Span("chunks", 19, 25),
    ]
    seconds = {phase: value for phase, value in compute_phase_seconds(spans, 10, 30).items() if value}
    assert seconds == {
        "setup": 1,
        "reading": 2,
        "other": 1,
        "noise": 2,
        "replication": 3,
        "chunks": 6,
        "receipt": 5,
    }


def test_roofline_of_the_default_fleet_adds_compute_and_network(tmp_path: Path) -> None:
    sites = list_sites(tmp_path, 340, 2000, rank=8)
    assert sites[0].build_plan().get_query("adapter").size == 1_081_344
    assert len({site.link.host for site in sites}) == 340
    assert sum((site.link.rate_mbit, site.link.round_trip_ms) == (4, 250) for site in sites) >= 10
    roofline = compute_roofline(sites, sites, RATES, core_count=32, vendor_mbit=1000)
    assert roofline.compute_seconds("api") == pytest.approx((7.6, 4.5), abs=0.1)
    assert roofline.compute_seconds("serve") == pytest.approx((3.15, 3.15), abs=0.1)


def test_transfers_share_the_vendor_link_max_min_fairly() -> None:
    # The rates are 1, 4 and 5 for 4 s, then 1 and 4 for 1 s, and then 1.
    assert compute_transfer_seconds([1, 4, 100], 20, 10) == pytest.approx({100: 4, 4: 5, 1: 20})
    assert compute_transfer_seconds([4, 100, 100], 20, 6) == pytest.approx({100: 10, 4: 10})
    assert compute_link_share([1, 100], [1, 4, 100], 10) == pytest.approx(6)


def test_site_limit_is_its_own_link_time_and_at_least_four_seconds(tmp_path: Path) -> None:
    sites = list_sites(tmp_path, 340, 1, rank=120)  # 16.3 MB.
    limits = compute_roofline(sites, sites, RATES, core_count=8, vendor_mbit=10**6).site_limits
    seconds_by_link = {
        (site.link.rate_mbit, site.link.round_trip_ms): limits[site.directory.name].get_seconds("serve")
        for site in sites
    }
    assert seconds_by_link[4, 250] == pytest.approx(34.8, abs=0.1)
    assert seconds_by_link[1000, 20] == 4


def test_process_labels_include_the_workers_of_a_node() -> None:
    command = ["bash", "-c", "cat <&0 & echo $!; wait"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        worker_pid = int(process.stdout.readline())
        labels = label_processes([SimpleNamespace(pid=process.pid, role="aggregator", is_leader=False)])
    assert labels == {process.pid: "aggregator", worker_pid: "aggregator-worker"}
