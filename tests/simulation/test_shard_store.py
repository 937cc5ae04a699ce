"""A shard with an object store under seeded faults, and under mutations."""

import pytest

from tests.simulation.outcome import ViolationError
from tests.simulation.shard.store_schedule import MUTATIONS, run_store_seed

SEED_COUNT = 8


def test_store_keeps_receipted_files_and_no_erased_one_under_random_faults() -> None:
    counts = [run_store_seed(seed).counts for seed in range(SEED_COUNT)]
    assert all(sum(each[name] for each in counts) > SEED_COUNT for name in ("receipted files", "reads"))


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_fails_the_check_of_its_name(name: str) -> None:
    with MUTATIONS[name](), pytest.raises(ViolationError) as caught:
        for seed in range(10 * SEED_COUNT):
            run_store_seed(seed)
    assert caught.value.check == name
