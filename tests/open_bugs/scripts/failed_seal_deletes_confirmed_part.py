"""After a failed `outcomes seal` in an object store, repeating a named write deletes its confirmed part.

Promise (docs/sealing.md): OutcomeWriter publishes each part durably, repeating a call with `name` replaces the part, and a
write that overlaps sealing returns only if its rows are in the sealed day.
Trigger: a write returns just before `outcomes seal` creates its pending marker, so that command fails. The agent repeats the
write, which raises ConflictError. The day is then sealed again, as the error message advises. `control` omits the repeat.
Cause: `StoreDay.publish_part` (releaser/parts/store_day.py) takes the pending manifest of the failed command for the day's
final list. That manifest predates the confirmed part, so the writer deletes an object that this call did not create.
"""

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

WINDOW = get_window(1)
FIRST_ROWS = [{"contract_id": f"a{index}"} for index in range(100)]
SECOND_ROWS = [{"contract_id": f"b{index}"} for index in range(900)]


def check_scenario():
    with start_site(COUNT_PLAN.format(clip_norm=1.0)) as cluster, start_store() as store:
        writer, day_url = OutcomeWriter(store.build_url("days"), WINDOW), store.build_url(f"days/{WINDOW}")
        writer.write_rows(FIRST_ROWS, name="batch-1")
        confirmed_paths = []

        def write_before_pending_marker(request):
            if request.command == "PUT" and request.key.endswith("._SUCCESS.pending") and not confirmed_paths:
                confirmed_paths.append(writer.write_rows(SECOND_ROWS, name="batch-2"))

        store.intercept = write_before_pending_marker
        require_exit_code(run_cli("outcomes", "seal", day_url), 2, 75)
        require_condition(confirmed_paths, "the write of batch-2 returned")
        repeat_result = "no repeat"
        if not IS_CONTROL:
            try:
                repeat_result = f"the repeat returned {writer.write_rows(SECOND_ROWS, name='batch-2')}"
            except ConflictError:
                repeat_result = "the repeat raised ConflictError"
        require_exit_code(run_cli("outcomes", "seal", day_url))
        result = require_exit_code(cluster.run_as("releaser", "release", day_url, "--window", WINDOW))
        total = round(result["releases"][0]["values"][0])
        return (
            total == 1000,
            "1000 confirmed rows",
            f"{total}, {repeat_result}, warnings={result['warnings']}",
        )


run_scenario(check_scenario)
