"""Checks this version against an installation of the last release, and exits with 1 if a check fails."""

import argparse
import sys
from collections.abc import Callable
from pathlib import Path

from tests.upgrade.candidates import check_candidates
from tests.upgrade.credentials import check_vendor_credentials
from tests.upgrade.erasure import check_erasure
from tests.upgrade.fleet import Fleet
from tests.upgrade.interface import compare_interfaces
from tests.upgrade.mixed_faults import check_mixed_faults
from tests.upgrade.mixed_gates import check_mixed_commands, check_mixed_gates
from tests.upgrade.mixed_shards import check_mixed_shards
from tests.upgrade.model_dtypes import check_model_dtypes
from tests.upgrade.model_files import check_model_files
from tests.upgrade.new_site import check_new_site
from tests.upgrade.payload_files import check_payload_files
from tests.upgrade.plan_rollout import check_plan_rollout
from tests.upgrade.rolling import RollingUpgrade
from tests.upgrade.site_rosters import check_site_rosters
from tests.upgrade.unfinished_recovery import check_unfinished_recovery

CHECKS: dict[str, Callable[[Fleet], None]] = {
    "vendor-first": lambda fleet: RollingUpgrade(fleet).run(),
    "mixed-faults": check_mixed_faults,
    "mixed-gates": check_mixed_gates,
    "mixed-commands": check_mixed_commands,
    "mixed-shards": check_mixed_shards,
    "credentials": check_vendor_credentials,
    "payload-files": check_payload_files,
    "model-files": check_model_files,
    "model-dtypes": check_model_dtypes,
    "candidates": check_candidates,
    "new-site": check_new_site,
    "erasure": check_erasure,
    "plan-rollout": check_plan_rollout,
    "site-rosters": check_site_rosters,
    "unfinished-recovery": check_unfinished_recovery,
    "interface": compare_interfaces,
}

parser = argparse.ArgumentParser(prog="python -m tests.upgrade", description=__doc__)
parser.add_argument("check", choices=CHECKS)
parser.add_argument(
    "released_python", type=Path, help="the Python of an environment that has the last release"
)
parser.add_argument("directory", type=Path, help="a new directory for the cluster")
options = parser.parse_args()
fleet = Fleet(options.directory.absolute(), options.released_python.absolute())
CHECKS[options.check](fleet)
print(f"{fleet.command_count} commands, {len(fleet.failures)} failed checks", *fleet.failures, sep="\n")
sys.exit(bool(fleet.failures))
