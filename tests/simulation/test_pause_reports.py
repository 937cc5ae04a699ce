"""`policy pause` stops releases whatever the state of the owner's archive, and says that it has."""

import errno
from unittest import mock

from egressgate.owner.archive import Archive
from tests.simulation.admin import actions
from tests.simulation.admin.fixed_sequences import run_check_after
from tests.simulation.admin.simulation import Simulation


def require_reported_stop(simulation: Simulation) -> None:
    result = simulation.run_as("owner", "policy", "pause")
    assert result.exit_code == 2
    assert result.output["error"]["message"].startswith("releases are stopped"), result


@run_check_after("release 1")
def test_pause_stops_releases_although_the_archived_rosters_are_damaged(simulation: Simulation) -> None:
    (path,) = (simulation.cluster.site_directory / "owner").rglob("rosters.json")
    path.write_bytes(path.read_bytes()[:100])
    require_reported_stop(simulation)
    assert actions.release_window(simulation, "0").exit_code == 3


@run_check_after("release 1")
def test_pause_reports_its_stop_although_the_archive_is_full(simulation: Simulation) -> None:
    with mock.patch.object(Archive, "store_stop", side_effect=OSError(errno.ENOSPC, "No space left")):
        require_reported_stop(simulation)
    assert actions.release_window(simulation, "0").exit_code == 3


@run_check_after("release 1; backup a; lifetime-cap 14; down witnesses; down shard-0; restore a gate")
def test_pause_of_a_restored_gate_succeeds_without_the_vendor(simulation: Simulation) -> None:
    result = simulation.run_as("owner", "policy", "pause")
    assert (result.exit_code, result.output["is_signed"]) == (0, False), result


@run_check_after("release 1")
def test_closure_reports_its_stop_although_the_key_is_offline(simulation: Simulation) -> None:
    (key_file,) = (simulation.cluster.site_directory / "owner/keys").iterdir()
    key_file.unlink()
    result = actions.close_site(simulation)
    assert (result.exit_code, result.output["error"]["code"]) == (2, "signature-needed")
    assert result.output["error"]["message"].startswith("releases are stopped"), result
    assert actions.release_window(simulation, "0").exit_code == 3
