"""After a failed `outcomes seal` in an object store, the next one seals a part whose write raised ConflictError.

Promise (docs/sealing.md): a write that overlaps sealing returns if its rows are in the sealed day, and otherwise raises
ConflictError. Its message says "write to a later window", so the agent's rows are then released in two days.
Trigger: `outcomes seal` fails because a write overlaps it. The store answers the next writer's DELETE with 503, and the day is
sealed again. With `delayed`, the DELETE only arrives after the second command, and the sealed day then lacks a listed file
and is held back. `control` has neither fault.
Cause: `StoreDay.publish_part` (releaser/parts/store_day.py) uploads a part although a pending manifest exists, and undoes that
only by a best-effort request. Nothing records the refusal, so `_select_present_files` (releaser/sealing.py) takes the part.
"""

import sys

from known_support import (
    COUNT_PLAN,
    IS_CONTROL,
    get_window,
    require_condition,
    require_exit_code,
    run_scenario,
    start_site,
    start_store,
)
from support import run_cli

from egressgate.errors import ConflictError
from egressgate.releaser import OutcomeWriter

WINDOW, IS_DELAYED = get_window(1), "delayed" in sys.argv[1:]


def build_rows(prefix, row_count):
    return [{"contract_id": f"{prefix}{index}"} for index in range(row_count)]


def check_scenario():
    with start_site(COUNT_PLAN.format(clip_norm=1.0)) as cluster, start_store() as store:
        writer = OutcomeWriter(store.build_url("days") + "&retry_limit_seconds=2", WINDOW)
        day_url, confirmed_paths = store.build_url(f"days/{WINDOW}"), []
        writer.write_rows(build_rows("a", 50))

        def write_before_pending_marker(request):
            if request.command == "PUT" and request.key.endswith("._SUCCESS.pending") and not confirmed_paths:
                confirmed_paths.append(writer.write_rows(build_rows("b", 50)))

        def disturb_deletion(request):
            if IS_CONTROL or request.command != "DELETE" or not request.key.endswith(".egrows"):
                return False
            if IS_DELAYED:
                run_cli("outcomes", "seal", day_url)
                return False
            return request.send_reply(503)

        store.intercept = write_before_pending_marker
        require_exit_code(run_cli("outcomes", "seal", day_url), 2, 75)
        require_condition(confirmed_paths, "the overlapping write returned")
        store.intercept, expected_total = disturb_deletion, 100
        try:
            writer.write_rows(build_rows("c", 900))
            expected_total += 900
        except ConflictError:
            pass
        store.intercept = lambda _: False
        seal_result = run_cli("outcomes", "seal", day_url)
        result = cluster.run_as("releaser", "release", day_url, "--window", WINDOW)
        expected = f"{expected_total} confirmed rows"
        if result["exit_code"]:
            return False, expected, f"seal exit code {seal_result['exit_code']}, and {result['error']}"
        total = round(result["releases"][0]["values"][0])
        return total == expected_total, expected, f"{total}, warnings={result['warnings']}"


run_scenario(check_scenario)
