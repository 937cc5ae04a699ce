"""A trainer process. It prints each row that it was told counts, once a flush has confirmed that.

Usage: python -m tests.support.trainer TRAINER_FILE WINDOW UNIT_COUNT VARIANT
"""

import datetime
import os
import random
import sys

from egressgate.errors import ConflictError, UnavailableError
from egressgate.releaser import AccumulatorClient
from tests.support.accumulator import create_row


def add_missing_rows(client: AccumulatorClient, unit_count: int, variant: int) -> None:
    """A line has a unit's index, and then `variant` if this trainer's row won, or else -1."""

    def confirm_units() -> None:
        client.flush()
        for index, is_own_row in told_units.items():
            os.write(sys.stdout.fileno(), f"{index} {variant if is_own_row else -1}\n".encode())
        told_units.clear()

    missing_units = client.find_missing_units(f"c-{index}" for index in range(unit_count))
    missing_indexes = [int(unit.removeprefix("c-")) for unit in missing_units]
    told_units = dict.fromkeys(set(range(unit_count)).difference(missing_indexes), False)
    for index in random.sample(missing_indexes, len(missing_indexes)):
        told_units[index] = client.add_row(create_row(index, variant))
        if random.random() < 0.2:
            confirm_units()
    confirm_units()


def run_trainer(trainer_file: str, window: str, unit_count: str, variant: str) -> None:
    client = AccumulatorClient(trainer_file, datetime.date.fromisoformat(window))
    while True:
        try:
            return add_missing_rows(client, int(unit_count), int(variant))
        except ConflictError:
            return None
        except UnavailableError as error:
            print(error, file=sys.stderr)


if __name__ == "__main__":
    run_trainer(*sys.argv[1:])
