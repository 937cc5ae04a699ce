"""The `admin` sequences, with replicas that are excluded while backups, restores and recoveries happen."""

import random

from tests.simulation.admin.actions import register_action
from tests.simulation.admin.generator import draw_steps
from tests.simulation.admin.schedule import run_drawn_steps
from tests.simulation.admin.simulation import Simulation
from tests.simulation.admin.steps import Step, parse_steps
from tests.simulation.outcome import RunSummary


@register_action("exclude")
def exclude_member(simulation: Simulation, group: str, member_id: str, cause: str) -> None:
    """Leave one replica of a healthy group down and excluded, and reboot the others."""
    hosts = simulation.cluster.list_hosts(group)
    if not all(host.is_running and host.program.is_ready() for host in hosts):
        return
    hosts.pop(int(member_id)).cut_power()
    if cause == "shutdown":
        simulation.runner.advance_time(3.5)
        hosts[0].process.create_task(hosts[0].program.prepare_shutdown())
        simulation.runner.advance_time(1.5)
    for host in hosts:
        host.cut_power()
        host.start_process()
    if cause == "power-cut":
        role = "owner" if group == "gate" else "operator"
        simulation.run_as(role, "node", "exclude", f"{group}-{member_id}", "--disks-not-restored")
    simulation.runner.advance_time(3)
    simulation.counts[f"exclusions after a {cause}"] += hosts[0].program.collect_metrics()["excluded_members"]


def draw_exclusion_steps(seed: int) -> list[Step]:
    """An exclusion most often precedes a backup, so that a restore brings its membership back."""
    generator = random.Random(f"exclusion-steps-{seed}")
    steps, is_nested = parse_steps("deploy files" if seed % 2 else ""), False
    for step in draw_steps(seed):
        probability = {"backup": 0.6, "deploy": 0.0}.get(step.action, 0.1)
        if not is_nested and step.message_offset is None and generator.random() < probability:
            group, cause = (
                generator.choice(("gate", "gate", "model-log")),
                generator.choice(("shutdown", "power-cut")),
            )
            steps += parse_steps(f"exclude {group} {generator.randrange(3)} {cause}")
        steps.append(step)
        is_nested = step.message_offset is not None
    return steps


def run_admin_exclusion_seed(seed: int) -> RunSummary:
    return run_drawn_steps(seed, draw_exclusion_steps(seed))
