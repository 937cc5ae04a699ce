"""`outcomes seal` replaces the marker of a `mark_complete` that returned meanwhile, and drops its `base_version`.

Promise (docs/sealing.md, docs/python-api.md): `mark_complete(base_version)` records the version of the day's updates, and
sealing again keeps it. Without it, a merge uses an update that is stale or was computed on a reverted version.
Trigger: `mark_complete(base_version=3)` runs while `outcomes seal` reads the day's files. `outcomes import` seals in the same
way. `control` runs the two one after the other.
Cause: `seal_outcomes` (releaser/sealing.py) reads the previous marker before it hashes the files, and `replace_marker`
(releaser/parts/store_day.py and local_day.py) then replaces whichever marker is there, without comparing the two.
"""

import json

from known_support import (
    IS_CONTROL,
    get_window,
    require_condition,
    require_exit_code,
    run_scenario,
    start_store,
)
from support import run_cli

from egressgate.releaser import OutcomeWriter

WINDOW, BASE_VERSION = get_window(1), 3


def check_scenario():
    with start_store() as store:
        writer, is_complete = OutcomeWriter(store.build_url("days"), WINDOW), False
        writer.write_rows([{"contract_id": "c1", "update": [0.5, 0.5]}])

        def complete_during_read(request):
            nonlocal is_complete
            if request.command == "GET" and request.key.endswith(".egrows"):
                store.intercept = lambda _: False
                writer.mark_complete(base_version=BASE_VERSION)
                is_complete = True

        if IS_CONTROL:
            writer.mark_complete(base_version=BASE_VERSION)
        else:
            store.intercept = complete_during_read
        result = require_exit_code(run_cli("outcomes", "seal", store.build_url(f"days/{WINDOW}")), 0, 2, 75)
        require_condition(IS_CONTROL or is_complete, "mark_complete returned")
        base_version = json.loads(store.objects[f"days/{WINDOW}/_SUCCESS"]).get("base_version")
        actual = (
            f"base_version={base_version}, exit code {result['exit_code']}, warnings={result.get('warnings')}"
        )
        return base_version == BASE_VERSION, f"base_version={BASE_VERSION}", actual


run_scenario(check_scenario)
