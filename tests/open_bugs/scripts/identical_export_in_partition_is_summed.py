"""READ-14: files of 100 or more units that have a copy with the same bytes are refused.

Trigger: a retried job writes the same file of 1,000 contracts to attempt=1/ and attempt=2/. The plan does
not read `attempt`. Each contract has a score of 0.25.
Expected: a refusal, or a sum of 250. The control names the directories attempt-1/ and attempt-2/.
"""

from readers_support import format_query, is_close, run_script, start_site


def run_case(is_control):
    with start_site('privacy_unit = "contract_id"\n' + format_query("scores", "sum", column="score")) as site:
        for attempt in (1, 2):
            (directory := site.day_directory / f"attempt{'-' if is_control else '='}{attempt}").mkdir()
            (directory / "outcomes.csv").write_text(
                "contract_id,score\n" + "".join(f"c{index},0.25\n" for index in range(1000))
            )
        totals = site.run_release()["total"], site.run_scheduler()
    return all(
        total is None or is_close(total, 250) for total in totals
    ), f"expected a refusal or 250; got {totals[0]} from release and {totals[1]} from releaser serve"


run_script(run_case)
