"""The history checker's replay, which was written from docs/protocol.md, agrees with real releases."""

import datetime
import json
import random
from unittest import mock

import pytest

from egressgate.privacy.plan import Plan, Query
from egressgate.releaser import release_outcomes, seal_outcomes
from tests.history import replay
from tests.support.cluster import TODAY
from tests.support.replay import enable_replay

CLAUSES = tuple(f"clause-{index}" for index in range(11))
DIMENSION = 2 * 65_536 + 300  # Three noise blocks, two chunks, and a partial block of the encoding.
PLAN = Plan(
    privacy_unit="contract_id",
    queries=(
        Query(name="tasks", kind="count", clip_norm=2.5, where={"verdict": ("accepted", "révisé")}),
        Query(name="clauses", kind="histogram", column="clause", categories=CLAUSES, clip_norm=1.7),
        Query(name="minutes", kind="sum", column="minutes", clip_norm=3),
        Query(name="scores", kind="vector_sum", column="scores", dimension=21, clip_norm=4),
        Query(
            name="update",
            kind="vector_sum",
            column="update",
            dimension=DIMENSION,
            encoding="int8",
            clip_norm=1,
        ),
    ),
)
# As text, these paths sort differently than by their components.
FILE_NAMES = ("run=1/verdict=accepted/a.jsonl", "run=1-b/verdict=révisé/a.jsonl", "run=1.jsonl", "Z.jsonl")


def write_day(directory):
    source = random.Random(1)
    for file_index, name in enumerate(FILE_NAMES):
        rows = [
            {
                "contract_id": f"C-{source.randrange(60)}",
                "clause": source.choice([*CLAUSES, "unlisted"]),
                "minutes": source.choice([None, source.gauss(0, 2)]),
                "scores": [source.gauss(0, 0.5) for _ in range(21)],
                "update": None,
            }
            | ({} if "verdict" in name else {"verdict": "rejected"})
            for _ in range(40)
        ]
        rows[0] |= {
            "contract_id": f"C-{file_index % 3}",
            "update": [source.gauss(0, 1) for _ in range(DIMENSION)],
        }
        rows[1] |= {"contract_id": "overflow", "minutes": 1e308, "scores": [-1e308, *[1e300] * 20]}
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text("".join(f"{json.dumps(row)}\n" for row in rows))


@pytest.fixture(scope="module")
def site(create_module_cluster, tmp_path_factory):
    cluster = create_module_cluster(plan=PLAN, epsilon="8")
    return cluster, enable_replay(cluster, tmp_path_factory.mktemp("keys") / "replay.key")


@pytest.mark.parametrize("is_sealed", [True, False])
def test_independent_replay_gives_the_logged_bytes(site, tmp_path, is_sealed):
    (cluster, key_file), window = site, TODAY - datetime.timedelta(days=1 + is_sealed)

    def replay_day():
        return replay.replay_window(cluster.get_config("auditor"), key_file, tmp_path, str(window))

    write_day(tmp_path)
    if is_sealed:
        seal_outcomes(tmp_path)
    # The checker's sampler is slow, so only one day has the wide query.
    names = [query.name for query in PLAN.queries if is_sealed or query.name != "update"]
    config_file = cluster.get_config("releaser")
    release_outcomes(config_file, tmp_path, window, query_names=names, allow_unsealed=not is_sealed)
    assert replay_day() == dict.fromkeys(names, "identical")
    with mock.patch.object(replay, "generate_noise", lambda *_: iter([0] * DIMENSION)):
        assert replay_day() == dict.fromkeys(names, "different")
    (tmp_path / FILE_NAMES[-1]).unlink()
    assert replay_day() == dict.fromkeys(names, "other-input")
