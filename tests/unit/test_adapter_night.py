"""The adapter night's checks reject wrong answers, and its probes and roofline match their definitions."""

import datetime
import inspect
import pkgutil
from pathlib import Path

import numpy as np
import pytest

from benchmarks.adapter_night.checks import check_adapter, check_totals
from benchmarks.adapter_night.inputs import AdapterSite, list_adapter_sites, write_day
from benchmarks.adapter_night.phases import GATE_PROBES, RELEASER_PROBES, Span, compute_phase_seconds
from benchmarks.adapter_night.roofline import Rates, compute_roofline
from egressgate.privacy.block_encoding import encode_blocks
from egressgate.releaser import compute_totals

SIGMA = 0.05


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
    roofline = compute_roofline(sites, Rates(1.77e9, 1.58e9, 1.83e9, 2.07e9, 3.9e6, 84e3), core_count=32)
    assert roofline.compute_seconds("api") == pytest.approx((7.6, 4.5), abs=0.1)
    assert roofline.compute_seconds("serve") == pytest.approx((3.15, 3.15), abs=0.1)
