"""Open bugs of commands. Each test asserts the promised behaviour, and is expected to fail."""

import json
import re

from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation
from tests.support.known_issues import mark_known_issue, require_promise


def read_page_rows(simulation: Simulation) -> list[list]:
    """Return the rows of `build_release_table` from the page of a proven audit."""
    page_file = simulation.cluster.directory / "report.html"
    assert simulation.run_as("auditor", "audit", "--html", page_file).exit_code == 0
    rows = json.loads(re.search(r'id="release-data"[^>]*>(.*?)</script>', page_file.read_text())[1])["rows"]
    assert rows
    return rows


@mark_known_issue("the owner's client reads rosters.json before it sends the stop")
@run_check_after("release 1")
def test_pause_stops_releases_although_the_archived_rosters_are_damaged(simulation: Simulation) -> None:
    (path,) = (simulation.cluster.site_directory / "owner").rglob("rosters.json")
    path.write_bytes(path.read_bytes()[:100])
    result = simulation.run_as("owner", "policy", "pause")
    require_promise(actions.release_window(simulation, "0").exit_code != 0, f"a release followed {result}")


@mark_known_issue("the page shows GENERATION/INDEX, and `audit show` accepts only an integer")
@run_check_after("release 1; backup a; release 0; restore a gate shard-0; recover")
def test_audit_show_accepts_the_index_on_the_page_after_a_successor(simulation: Simulation) -> None:
    assert simulation.counts["successors"] == 1
    index, *_, digest, _ = read_page_rows(simulation)[0]
    config_file = simulation.cluster.site_directory / "auditor.toml"
    result = simulation.runner.run_command("audit", "show", index, "--config", config_file)
    require_promise(result.output.get("payload_sha256") == digest, result)


@mark_known_issue("a release's `usage` ignores the site's removal")
@run_check_after("release 0; remove-site")
def test_page_promises_no_merge_to_a_removed_site(simulation: Simulation) -> None:
    assert simulation.counts["removals"] == 1
    rows = read_page_rows(simulation)
    require_promise(all("not merged yet" not in row for row in rows), rows[0])
