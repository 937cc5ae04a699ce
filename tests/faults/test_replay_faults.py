"""With replay enabled, faults cause no accusation, and no seed or record leaves the site."""

import contextlib
from collections.abc import Callable
from pathlib import Path

import pytest

from tests.faults.scenario import Scenario
from tests.faults.test_random_faults import FAULT_COUNT, FaultSchedule
from tests.history.events import inflate_body
from tests.support.replay import fetch_seeds, list_encodings


@pytest.fixture
def has_files() -> bool:
    return True


def read_files(directory: Path) -> bytes:
    contents = []
    for path in directory.rglob("*"):
        with contextlib.suppress(OSError):  # A directory, a socket, or a file that was renamed meanwhile.
            contents.append(path.read_bytes())
    return b"".join(contents)


def test_each_release_is_identical_to_the_input_that_won_it(
    create_scenario: Callable[..., Scenario], tmp_path: Path
) -> None:
    async def record_request(request) -> bool:
        body = inflate_body(request.message.parse_headers(), request.message.body)
        traffic.append(request.message.head + body)
        return True

    scenario, traffic = create_scenario(has_forwarders=True, site_count=1), list[bytes]()
    cluster = scenario.cluster
    scenario.enable_replay()
    scenario.proxy.interceptors.append(record_request)
    scenario.start_load()
    scenario.require_progress()
    schedule = FaultSchedule(scenario, seed=3)
    for _ in range(FAULT_COUNT):
        schedule.inject_fault()
    schedule.heal_faults()
    release_count = scenario.verify_history().counts["releases"]

    seeds = fetch_seeds(cluster, scenario.replay_key_file)
    assert len(set(seeds.values())) == release_count
    cluster.run_as("auditor", "audit", "--export", bundle := tmp_path / "bundle.jsonl", "--include-payloads")
    disks = {node: read_files(cluster.get_data_directory(node.name)) for node in cluster.nodes}
    outside = b"".join([*traffic, bundle.read_bytes(), *(disks[node] for node in disks if not node.site)])
    inside = b"".join([read_files(cluster.directory / "logs"), read_files(cluster.directory / "sites")])
    for record, seed in seeds.items():
        assert record in inside and not any(each in inside for each in list_encodings(seed))
        assert not any(each in outside for each in list_encodings(seed) + list_encodings(record))
