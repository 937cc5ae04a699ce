"""Replays one seed with its trace, or runs a range of seeds on many cores.

python -m tests.simulation replay 17
python -m tests.simulation run 0 100000 --jobs 32
python -m tests.simulation shrink 17
"""

import argparse
import contextlib
import functools
import logging
import multiprocessing
import os
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from tests.simulation.admin import mutations as admin_mutations
from tests.simulation.admin.erasure import draw_erasure_steps
from tests.simulation.admin.exclusion import draw_exclusion_steps, run_admin_exclusion_seed
from tests.simulation.admin.generator import draw_steps
from tests.simulation.admin.lost_sources import draw_recovery_steps, run_admin_recovery_seed
from tests.simulation.admin.schedule import (
    add_restore_option,
    draw_file_steps,
    run_admin_erasure_seed,
    run_admin_file_seed,
    run_admin_seed,
    run_steps,
)
from tests.simulation.admin.shrinking import find_failure, shrink_failure
from tests.simulation.admin.steps import format_steps, parse_steps
from tests.simulation.admin.vendor_credentials import draw_vendor_steps, run_admin_vendor_seed
from tests.simulation.outcome import RunSummary
from tests.simulation.raft import exclusion_mutations as raft_exclusion_mutations
from tests.simulation.raft import mutations as raft_mutations
from tests.simulation.raft.core_schedule import run_core_seed
from tests.simulation.raft.exclusion_schedule import run_core_exclusion_seed
from tests.simulation.raft.node_schedule import run_node_seed
from tests.simulation.runtime.host import enable_tracing
from tests.simulation.shard import exclusion_mutations
from tests.simulation.shard import file_schedule as shard_file_schedule
from tests.simulation.shard import mutations as shard_mutations
from tests.simulation.shard.erasure_schedule import run_erasure_seed
from tests.simulation.shard.exclusion_schedule import run_exclusion_seed
from tests.simulation.shard.roster_schedule import run_roster_seed
from tests.simulation.shard.schedule import run_shard_seed
from tests.simulation.shard.store_schedule import run_store_seed
from tests.simulation.system import file_mutations, mirror_mutations
from tests.simulation.system import mutations as system_mutations
from tests.simulation.system.exclusion_schedule import ExclusionSchedule, FileExclusionSchedule
from tests.simulation.system.file_schedule import FileRestoreSchedule, run_file_seed
from tests.simulation.system.path_schedule import run_path_seed
from tests.simulation.system.restore_schedule import run_restore_seed
from tests.simulation.system.schedule import NewFormatSchedule, run_system_seed
from tests.simulation.system.unknown_schedule import run_unknown_state_seed

SIMULATORS = {
    "system": run_system_seed,
    "new-formats": functools.partial(run_system_seed, schedule_type=NewFormatSchedule),
    "files": run_file_seed,
    "files-unknown": run_unknown_state_seed,
    "paths": run_path_seed,
    "restore": run_restore_seed,
    "restore-files": functools.partial(run_file_seed, schedule_type=FileRestoreSchedule),
    "admin": run_admin_seed,
    "admin-files": run_admin_file_seed,
    "admin-vendor": run_admin_vendor_seed,
    "admin-erasure": run_admin_erasure_seed,
    "admin-recovery": run_admin_recovery_seed,
    "admin-exclusion": run_admin_exclusion_seed,
    "shard": run_shard_seed,
    "shard-files": shard_file_schedule.run_file_seed,
    "shard-erasure": run_erasure_seed,
    "shard-exclusion": run_exclusion_seed,
    "shard-store": run_store_seed,
    "rosters": run_roster_seed,
    "node": run_node_seed,
    "core": run_core_seed,
    "core-exclusion": run_core_exclusion_seed,
    "node-exclusion": functools.partial(run_node_seed, has_exclusions=True),
    "system-exclusion": functools.partial(run_system_seed, schedule_type=ExclusionSchedule),
    "files-exclusion": functools.partial(run_file_seed, schedule_type=FileExclusionSchedule),
}
MUTATIONS = (
    raft_mutations.MUTATIONS
    | raft_exclusion_mutations.MUTATIONS
    | shard_mutations.MUTATIONS
    | exclusion_mutations.MUTATIONS
    | system_mutations.MUTATIONS
    | admin_mutations.MUTATIONS
    | mirror_mutations.MUTATIONS
    | file_mutations.MUTATIONS
)


def apply_mutation(mutation: str | None) -> contextlib.AbstractContextManager[object]:
    return MUTATIONS[mutation]() if mutation else contextlib.nullcontext()


def run_seed(simulator: str, mutation: str | None, seed: int) -> RunSummary:
    with apply_mutation(mutation):
        return SIMULATORS[simulator](seed)


def try_seed(simulator: str, mutation: str | None, seed: int) -> Counter[str] | str:
    try:
        return run_seed(simulator, mutation, seed).counts
    except Exception as error:
        cause = error
        while isinstance(cause, ExceptionGroup):
            cause = cause.exceptions[0]
        return f"{cause!r} in {traceback.extract_tb(cause.__traceback__)[-1].name}"


def run_seed_range(arguments: argparse.Namespace) -> int:
    logging.disable(logging.WARNING)
    seeds = range(arguments.first_seed, arguments.end_seed)
    totals, failure_count, start_seconds = Counter(), 0, time.monotonic()
    # Other start methods do not import a package's `__main__`, which has `try_seed`.
    with ProcessPoolExecutor(arguments.jobs, multiprocessing.get_context("fork")) as pool:
        outcomes = pool.map(
            functools.partial(try_seed, arguments.simulator, arguments.mutation), seeds, chunksize=2
        )
        for seed, outcome in zip(seeds, outcomes, strict=True):
            if isinstance(outcome, str):
                failure_count += 1
                print(f"seed {seed}: {outcome}", flush=True)
            else:
                totals.update(outcome)
    print(f"{len(seeds)} seeds, {failure_count} failed, {time.monotonic() - start_seconds:.0f} seconds")
    print(", ".join(f"{count} {name}" for name, count in sorted(totals.items())))
    return int(failure_count > 0)


def replay_seed(arguments: argparse.Namespace) -> int:
    enable_tracing()
    if arguments.steps is None:
        print(run_seed(arguments.simulator, arguments.mutation, arguments.seed))
    else:
        with apply_mutation(arguments.mutation):
            print(run_steps(arguments.seed, arguments.steps))
    return 0


def shrink_seed(arguments: argparse.Namespace) -> int:
    logging.disable(logging.WARNING)
    seed = arguments.seed
    variants = {
        "admin-files": draw_file_steps,
        "admin-vendor": draw_vendor_steps,
        "admin-erasure": draw_erasure_steps,
        "admin-recovery": draw_recovery_steps,
        "admin-exclusion": draw_exclusion_steps,
    }
    steps = add_restore_option(seed, variants.get(arguments.simulator, draw_steps)(seed))
    with apply_mutation(arguments.mutation):
        if (error := find_failure(seed, steps)) is None:
            print(f"admin seed {seed} passes")
            return 0
        steps = shrink_failure(seed, steps, error)
        print(repr(find_failure(seed, steps)))
    option = f" --mutation {arguments.mutation}" if arguments.mutation else ""
    print(f"Replay: python -m tests.simulation replay {seed}{option} --steps '{format_steps(steps)}'")
    print(f'Regression case for admin/regression_cases.py: ({seed}, "{format_steps(steps)}")')
    return 1


def run_command() -> int:
    shared = argparse.ArgumentParser(add_help=False)
    shared.add_argument("--simulator", choices=SIMULATORS, default=next(iter(SIMULATORS)))
    shared.add_argument(
        "--mutation", choices=MUTATIONS, help="apply a defect that the simulator should catch"
    )
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    replay = commands.add_parser("replay", parents=[shared], help="run one seed and print its trace")
    replay.add_argument("seed", type=int)
    replay.add_argument("--steps", type=parse_steps, help="run this admin sequence instead of the seed's own")
    replay.set_defaults(command=replay_seed)
    shrink = commands.add_parser("shrink", parents=[shared], help="shorten a failing admin seed's sequence")
    shrink.add_argument("seed", type=int)
    shrink.set_defaults(command=shrink_seed)
    run = commands.add_parser("run", parents=[shared], help="run the seeds from first_seed to end_seed - 1")
    run.add_argument("first_seed", type=int)
    run.add_argument("end_seed", type=int)
    run.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    run.set_defaults(command=run_seed_range)
    arguments = parser.parse_args()
    return arguments.command(arguments)


if __name__ == "__main__":
    sys.exit(run_command())
