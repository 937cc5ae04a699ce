"""Held-out accuracy by week on the demo's task, for a fleet with uneven sizes and budgets.

    python -m benchmarks.merge_accuracy [--sites 24] [--weeks 12] [--repeats 3]

It runs the real clipping, noise and merge without a cluster. Every site releases nightly, with a quarter's
budget split over 90 runs. Site i has 1 / (i + 1) as many contracts as the largest. With uneven budgets, every
third site has a quarter of the stated epsilon, and the last has a hundredth.
"""

import argparse
import datetime
import functools
import itertools
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from egressgate.demo import task
from egressgate.demo.offline_training import Training, skip_noise, train_offline
from egressgate.privacy.accounting import allocate_charges, compute_grid_sigma, compute_rho_cap
from egressgate.privacy.noise import SAMPLERS, add_noise

RUNS_PER_QUARTER = 90
FIRST_WINDOW = datetime.date(2030, 1, 1)


class Case(NamedTuple):
    epsilon: float | None  # None adds no noise.
    budgets: str
    weighting: str


def list_epsilons(case: Case, site_count: int) -> list[float]:
    if case.budgets == "equal":
        return [case.epsilon] * site_count
    return [case.epsilon / (4 if index % 3 == 2 else 1) for index in range(site_count - 1)] + [
        case.epsilon / 100
    ]


def measure_case(arguments: argparse.Namespace, case: Case) -> list[float]:
    charges = [
        allocate_charges(task.PLAN, compute_rho_cap(repr(epsilon), "1e-6"), RUNS_PER_QUARTER)
        for epsilon in (list_epsilons(case, arguments.sites) if case.epsilon else [])
    ]

    def release_payload(site_index: int, query_name: str, payload: bytes) -> tuple[bytes, int]:
        grid_sigma = compute_grid_sigma(charges[site_index][query_name])
        return add_noise(SAMPLERS["auto"], payload, grid_sigma), grid_sigma

    training = Training(
        [max(1, arguments.contracts // (index + 1)) for index in range(arguments.sites)],
        [
            [FIRST_WINDOW + datetime.timedelta(weeks=week, days=day) for day in range(7)]
            for week in range(arguments.weeks)
        ],
        replace(task.RECIPE, weighting=case.weighting),
    )
    with tempfile.TemporaryDirectory() as directory:
        mechanism = release_payload if case.epsilon else skip_noise
        models = train_offline(training, mechanism, Path(directory) / "outcomes.parquet")
        return list(map(task.HeldOutSet().measure_accuracy, models))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--sites", type=int, default=24)
    parser.add_argument("--contracts", type=int, default=1000, help="of the largest site, in one night")
    parser.add_argument("--weeks", type=int, default=12, choices=range(1, RUNS_PER_QUARTER // 7 + 1))
    parser.add_argument("--repeats", type=int, default=3, help="the noise is new in each")
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    cases = [Case(None, "equal", "variance")]
    cases += itertools.starmap(
        Case, itertools.product((8.0, 1.0), ("equal", "uneven"), ("variance", "plain"))
    )
    with ProcessPoolExecutor(arguments.processes) as pool:
        measure = functools.partial(measure_case, arguments)
        runs = [pool.map(measure, [case] * (arguments.repeats if case.epsilon else 1)) for case in cases]
        for case, results in zip(cases, runs, strict=True):
            percentages = 100 * np.array(list(results))
            means = " ".join(f"{value:.1f}" for value in percentages.mean(axis=0))
            last_range = f"{percentages[:, -1].min():.1f} to {percentages[:, -1].max():.1f}"
            print(
                f"epsilon {case.epsilon!s:4} {case.budgets:6} {case.weighting:8} {means} (last: {last_range})"
            )


if __name__ == "__main__":
    main()
