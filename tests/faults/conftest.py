import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

pytest.register_assert_rewrite("tests.faults.scenario", "tests.faults.cluster")

from egressgate.cluster.local import ClusterOptions  # noqa: E402
from tests.faults.scenario import Scenario  # noqa: E402
from tests.load.workload import FILE_PLAN, LOAD_PLAN  # noqa: E402
from tests.support.cluster import START_TIME  # noqa: E402


@pytest.fixture
def has_files() -> bool:
    """Whether a scenario's releases and versions have payload files. A module may override it."""
    return False


@pytest.fixture
def has_replay() -> bool:
    """Whether a scenario's first site has a replay key, and ends with a replay. A module may override it."""
    return False


@pytest.fixture
def create_scenario(tmp_path: Path, has_files: bool, has_replay: bool) -> Iterator[Callable[..., Scenario]]:
    with contextlib.ExitStack() as stack:

        def create(has_forwarders: bool = False, balancer_type: Any = None, **options: Any) -> Scenario:
            """Take the fields of `ClusterOptions`. The default is two sites, with the default budget."""
            defaults = {"site_count": 2, "plan": FILE_PLAN if has_files else LOAD_PLAN, "clock": START_TIME}
            scenario = Scenario(
                tmp_path, ClusterOptions(**(defaults | options)), has_forwarders, stack, balancer_type
            )
            if has_replay:
                scenario.enable_replay()
            return scenario

        yield create


@pytest.fixture
def scenario(create_scenario: Callable[..., Scenario]) -> Scenario:
    """A cluster under load, which has delivered and merged releases of every site."""
    scenario = create_scenario()
    scenario.start_load()
    scenario.require_progress()
    return scenario
