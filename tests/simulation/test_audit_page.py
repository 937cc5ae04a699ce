"""The audit page after real commands."""

import json
import re

from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation


def read_page_rows(simulation: Simulation) -> list[list]:
    """Return the rows of `build_release_table` from the page of a proven audit."""
    page_file = simulation.cluster.directory / "report.html"
    assert simulation.run_as("auditor", "audit", "--html", page_file).exit_code == 0
    rows = json.loads(re.search(r'id="release-data"[^>]*>(.*?)</script>', page_file.read_text())[1])["rows"]
    assert rows
    return rows


@run_check_after("release 1; backup a; release 0; restore a gate shard-0; recover")
def test_audit_show_accepts_the_index_on_the_page_after_a_successor(simulation: Simulation) -> None:
    assert simulation.counts["successors"] == 1
    index, *_, digest, _ = read_page_rows(simulation)[0]
    options = ("--config", simulation.cluster.site_directory / "auditor.toml")
    assert simulation.runner.run_command("audit", "show", index, *options).output["payload_sha256"] == digest
    for arguments in ((index, "--generation", 7), ("0/",), ("1/2/3",)):
        assert simulation.runner.run_command("audit", "show", *arguments, *options).exit_code == 2


@run_check_after("release 0; remove-site")
def test_page_promises_no_merge_to_a_removed_site(simulation: Simulation) -> None:
    assert simulation.counts["removals"] == 1
    assert all("never to be merged: excluded-site" in row for row in read_page_rows(simulation))
