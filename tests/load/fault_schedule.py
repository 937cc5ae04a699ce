"""Draws the faults of a load run. Every machine draws the same schedule.

Only one fixed member of each group gets another disk, which keeps the run within the fault bound. The
exceptions are the model log, which loses all of its disks twice, and each restored site, which does so once.
"""

import math
import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from egressgate.cluster.topology import Node
from tests.load.site_kinds import RESTORE_TIME_FRACTION, get_site_kind, may_lose_disk, plan_moves
from tests.load.vendor_moves import VENDOR_MOVE_TIME_FRACTION, plan_vendor_moves

DISK_KINDS = ("old-disk", "empty-disk", "foreign-disk")
WORKER_KINDS = ("kill-workers", "pause-workers", "slow-workers")
KINDS = (
    "kill",
    "terminate",
    "pause",
    "power-loss",
    "wrong-clock",
    *DISK_KINDS,
    "forgotten-connections",
    "overload",
    "two-paths",
    *WORKER_KINDS,
)
# The time of each loss as a fraction of the duration, and the disk that every replica then has.
MODEL_LOG_LOSSES = ((0.35, "old-disk"), (0.7, "empty-disk"))
BACKUP_TIME_FRACTION = 0.1
NODE_FRACTION = 1 / 8
MIN_FAULT_SECONDS, MAX_FAULT_SECONDS = 1, 9


@dataclass(frozen=True)
class Fault:
    time: float
    kind: str
    nodes: Sequence[Node]
    duration_seconds: float
    is_group_loss: bool = False


def draw_faults(nodes: Sequence[Node], start_time: float, duration_seconds: float, count: int) -> list[Fault]:
    random_source, hosts = random.Random(start_time), sorted({node.host for node in nodes})
    faults, moves = list(_list_group_losses(nodes, start_time, duration_seconds)), plan_moves(nodes)
    restore_time = start_time + RESTORE_TIME_FRACTION * duration_seconds
    vendor_move_time = start_time + VENDOR_MOVE_TIME_FRACTION * duration_seconds
    path_fault_times: dict[str | None, float] = {}
    for index in range(count):
        time = start_time + index * duration_seconds / count
        kind, host = random_source.choice(KINDS), random_source.choice(hosts)
        if time > vendor_move_time - 2 * MAX_FAULT_SECONDS:
            moves |= plan_vendor_moves(nodes)
        # An earlier fault would delay the restore of one replica.
        is_restoring = abs(time - restore_time) < 2 * MAX_FAULT_SECONDS
        candidates = [
            node
            for node in nodes
            if node not in moves and not (is_restoring and get_site_kind(node.site) == "restored")
        ]
        if kind == "two-paths":
            # One replica loses its clients, and the same or another one loses the vendor.
            pairs = []
            for group in sorted({str(node.group) for node in candidates if node.role == "gate"}):
                is_free = time - path_fault_times.get(group, -math.inf) > 2 * MAX_FAULT_SECONDS
                if is_free and random_source.random() < NODE_FRACTION:
                    path_fault_times[group] = time
                    pairs.append(random_source.choices([n for n in candidates if n.group == group], k=2))
            path_kinds = (random_source.choice(["client-path-drop", "client-path-reset"]), "vendor-path")
            for path_kind, targets in zip(path_kinds, zip(*pairs, strict=True), strict=False):
                faults.append(Fault(time, path_kind, targets, MAX_FAULT_SECONDS))
        elif kind in WORKER_KINDS:
            # A worker has no durable state, so the fault bound does not limit the number of replicas.
            replicas = [node for node in candidates if node.role in ("aggregator", "ingest")]
            sample = random_source.sample(replicas, random_source.randint(1, len(replicas)))
            faults.append(
                Fault(time, kind, sample, random_source.uniform(MIN_FAULT_SECONDS, MAX_FAULT_SECONDS))
            )
        elif kind == "overload":
            target = random_source.choice([node for node in candidates if not node.site])
            faults.append(Fault(time, kind, [target], MAX_FAULT_SECONDS))
        else:
            candidates = [
                n for n in candidates if n.host == host and (kind not in DISK_KINDS or may_lose_disk(n))
            ]
            fraction = 2 * NODE_FRACTION if kind in DISK_KINDS else NODE_FRACTION
            fault_seconds = random_source.uniform(MIN_FAULT_SECONDS, MAX_FAULT_SECONDS)
            if kind == "forgotten-connections":
                fraction, fault_seconds = 1, 2 * MAX_FAULT_SECONDS
            elif kind == "power-loss":
                fraction = 1
            sample = random_source.sample(candidates, math.ceil(fraction * len(candidates)))
            faults.append(Fault(time, kind, sample, fault_seconds))
    return faults


def _list_group_losses(nodes: Sequence[Node], start_time: float, duration_seconds: float) -> Iterator[Fault]:
    model_log = [node for node in nodes if node.role == "model-log"]
    gates = [node for node in nodes if node.role == "gate" and get_site_kind(node.site) == "restored"]
    # A restart gives each replica the backup that it needs for the first loss.
    yield Fault(
        start_time + BACKUP_TIME_FRACTION * duration_seconds, "kill", model_log + gates, MIN_FAULT_SECONDS
    )
    for fraction, kind in MODEL_LOG_LOSSES:
        yield Fault(start_time + fraction * duration_seconds, kind, model_log, MAX_FAULT_SECONDS, True)
    restore_time = start_time + RESTORE_TIME_FRACTION * duration_seconds
    yield Fault(restore_time, "old-disk", gates, MAX_FAULT_SECONDS, True)
    # The last shard then lacks witnessed entries, so its restored sites need a successor log.
    last_shard = max(str(node.group) for node in nodes if node.role == "aggregator")
    replicas = [node for node in nodes if node.group == last_shard]
    yield Fault(restore_time - MAX_FAULT_SECONDS, "kill", replicas, MAX_FAULT_SECONDS + MIN_FAULT_SECONDS)
