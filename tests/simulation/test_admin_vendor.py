"""Administrative sequences during which the vendor changes its credentials."""

import pytest

from tests.simulation.admin.steps import parse_steps
from tests.simulation.admin.vendor_credentials import run_steps
from tests.simulation.test_system import JOB_COUNT, run_simulator_command


def test_promises_hold_while_the_vendor_changes_its_credentials():
    output = run_simulator_command("run", 0, 8, "--simulator", "admin-vendor", "--jobs", JOB_COUNT)
    assert "8 seeds, 0 failed" in output and "revoked operators" in output


@pytest.mark.parametrize("holders", ["gate witnesses shard-0", "owner gate witnesses shard-0"])
def test_site_that_lost_its_acceptance_does_not_accuse_the_vendor(holders):
    steps = f"release 6; rotate-vendor-key; backup a; accept-vendor-key; propose shard-1; restore a {holders}"
    assert run_steps(0, parse_steps(f"{steps}; wait 2; accept")).counts["accepted vendor keys"] == 1
