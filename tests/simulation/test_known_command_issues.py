"""Open bugs of commands. Each test asserts the promised behaviour, and is expected to fail."""

from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation
from tests.support.known_issues import mark_known_issue, require_promise


@mark_known_issue("the owner's client reads rosters.json before it sends the stop")
@run_check_after("release 1")
def test_pause_stops_releases_although_the_archived_rosters_are_damaged(simulation: Simulation) -> None:
    (path,) = (simulation.cluster.site_directory / "owner").rglob("rosters.json")
    path.write_bytes(path.read_bytes()[:100])
    result = simulation.run_as("owner", "policy", "pause")
    require_promise(actions.release_window(simulation, "0").exit_code != 0, f"a release followed {result}")
