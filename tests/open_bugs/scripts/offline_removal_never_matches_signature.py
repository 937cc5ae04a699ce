"""With an offline owner key, `vendor remove-site` never accepts a signature if the site releases meanwhile.

Promise (docs/keys.md, "An offline owner key"): the same command completes once each `.sig` file is present.
It writes a new statement only "if 14 days pass or another command is logged first".

Trigger: the model log's owner key is offline, and each signature returns on the next day, after the site's
nightly release. Every run then asks for the signature of a new statement, so the site stays enrolled: its
releases are merged, and it pulls new versions. The control omits the releases. Release 0.5.0 passes.

Cause: `remove_site` in admin/site_removal.py puts the present size of the site's mirror into the roster
(`_add_declined_start`), and `RosterEditor._change_once` keeps no pending roster, so each run builds another.
"""

import datetime
import re
import shutil

from operator_support import IS_CONTROL, print_result, require_condition, require_exit_code, run_scenario
from support import CLOCK, SITE, run_cli, start_cluster

SIGNATURE_COUNT = 3


def check_scenario():
    with start_cluster() as cluster:
        (key_file,) = (cluster.get_config("operator").parent / "owner/keys").glob("*.key")
        offline_key_file = shutil.move(key_file, cluster.root / "offline.key")
        require_exit_code(cluster.release_window())

        def remove_site():
            return print_result("removal", cluster.run_as("operator", "vendor", "remove-site", SITE, "--yes"))

        result, statement_files = require_exit_code(remove_site(), 2), []
        while result["exit_code"] == 2 and len(statement_files) < SIGNATURE_COUNT:
            require_condition(result["error"]["code"] == "signature-needed", "the key is offline")
            statement_files += re.findall(r"/\S+\.txt", result["error"]["message"])
            require_exit_code(run_cli("policy", "sign", statement_files[-1], "--key", offline_key_file))
            now = datetime.datetime.fromisoformat(CLOCK) + datetime.timedelta(len(statement_files))
            require_exit_code(cluster.run_command("clock", f"{now:%Y-%m-%dT%H:%M:%SZ}"))
            if not IS_CONTROL:
                require_exit_code(cluster.release_window(now.date()))
            result = remove_site()
        merge = require_exit_code(cluster.run_as("operator", "model", "merge", "--label", "week-1"))
        return (
            result["exit_code"] == 0,
            "the removal exits with 0 once its statement is signed",
            f"it exits with {result['exit_code']} after {len(set(statement_files))} distinct signed "
            f"statements, and the next merge uses {merge['release_count']} releases of the site",
        )


run_scenario(check_scenario)
