"""An agent that publishes one day of checked outcomes. It only writes files, and holds no credential.

    python examples/agent.py OUTCOME_DIRECTORY YYYY-MM-DD

`egressgate releaser serve` then releases the day under examples/plan.toml; see docs/sealing.md.
"""

import datetime
import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from egressgate.releaser.writer import OutcomeWriter

PLAN_FILE = Path(__file__).with_name("plan.toml")  # A row that its queries cannot use raises InputError.


def review_contracts(hour: int) -> Iterator[dict[str, object]]:
    """Stand in for the agent's work: yield one row for each checked task."""
    generator = np.random.default_rng(hour)
    for _ in range(500):
        yield {
            "contract_id": f"contract-{generator.integers(4000)}",  # The privacy unit.
            "clause_type": str(generator.choice(["indemnity", "termination", "liability"])),
            "verdict": "accepted" if generator.random() < 0.8 else "rejected",
            "gradient": generator.normal(0.1, 0.2, size=8),
        }


def main() -> None:
    writer = OutcomeWriter(sys.argv[1], datetime.date.fromisoformat(sys.argv[2]), plan=PLAN_FILE)
    for hour in range(24):
        writer.write_rows(review_contracts(hour), name=f"hour-{hour:02}")  # A retry replaces the same part.
    writer.mark_complete()
    print(f"published {writer.directory}")


if __name__ == "__main__":
    main()
