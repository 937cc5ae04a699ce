"""Administrative sequences during which the vendor changes its credentials."""

from tests.simulation.admin import vendor_credentials  # noqa: F401  It registers its actions.
from tests.simulation.admin.schedule import run_steps
from tests.simulation.admin.steps import parse_steps
from tests.simulation.test_system import JOB_COUNT, run_simulator_command


def test_promises_hold_while_the_vendor_changes_its_credentials():
    output = run_simulator_command("run", 0, 8, "--simulator", "admin-vendor", "--jobs", JOB_COUNT)
    assert "8 seeds, 0 failed" in output and "revoked operators" in output


def test_site_that_lost_its_acceptance_does_not_accuse_the_vendor():
    steps = "rotate-vendor-key; accept-vendor-key; propose shard-1; restore empty gate; accept"
    assert run_steps(325, parse_steps(steps)).counts["accepted vendor keys"] > 0
