"""Checks this version against an installation of the last release, and exits with 1 if a check fails."""

import argparse
import sys
from pathlib import Path

from tests.upgrade.credentials import check_vendor_credentials
from tests.upgrade.erasure import check_erasure
from tests.upgrade.fleet import Fleet
from tests.upgrade.interface import compare_interfaces
from tests.upgrade.mixed_faults import check_mixed_faults
from tests.upgrade.mixed_gates import check_mixed_gates
from tests.upgrade.model_files import check_model_files
from tests.upgrade.payload_files import check_payload_files
from tests.upgrade.plan_rollout import check_plan_rollout
from tests.upgrade.rolling import RollingUpgrade
from tests.upgrade.site_rosters import check_site_rosters

parser = argparse.ArgumentParser(prog="python -m tests.upgrade", description=__doc__)
parser.add_argument(
    "check",
    choices=[
        "vendor-first",
        "mixed-faults",
        "mixed-gates",
        "credentials",
        "payload-files",
        "model-files",
        "erasure",
        "plan-rollout",
        "site-rosters",
        "interface",
    ],
)
parser.add_argument(
    "released_python", type=Path, help="the Python of an environment that has the last release"
)
parser.add_argument("directory", type=Path, help="a new directory for the cluster")
options = parser.parse_args()
fleet = Fleet(options.directory.absolute(), options.released_python.absolute())
if options.check == "interface":
    compare_interfaces(fleet)
elif options.check == "mixed-faults":
    check_mixed_faults(fleet)
elif options.check == "mixed-gates":
    check_mixed_gates(fleet)
elif options.check == "payload-files":
    check_payload_files(fleet)
elif options.check == "model-files":
    check_model_files(fleet)
elif options.check == "credentials":
    check_vendor_credentials(fleet)
elif options.check == "erasure":
    check_erasure(fleet)
elif options.check == "plan-rollout":
    check_plan_rollout(fleet)
elif options.check == "site-rosters":
    check_site_rosters(fleet)
else:
    RollingUpgrade(fleet).run()
print(f"{fleet.command_count} commands, {len(fleet.failures)} failed checks", *fleet.failures, sep="\n")
sys.exit(bool(fleet.failures))
