"""The half of the gate that reads raw rows, clips them per privacy unit and sums them.

`docs/python-api.md` describes `__all__`. Each name is imported at its first use, so that an agent
that needs only `OutcomeWriter` loads neither pyarrow nor TLS.
"""

from typing import TYPE_CHECKING

from egressgate.node.imports import create_lazy_getattr

if TYPE_CHECKING:
    from egressgate.releaser.accumulator.client import AccumulatorClient
    from egressgate.releaser.client import ReleaseClient, release_outcomes
    from egressgate.releaser.config import ReleaserConfig
    from egressgate.releaser.reports import DryRunReport, Estimate, Release, ReleaseReport
    from egressgate.releaser.results import Diagnostics, QueryDiagnostics, Totals
    from egressgate.releaser.sealing import SealReport, seal_outcomes
    from egressgate.releaser.totals import compute_totals
    from egressgate.releaser.writer import OutcomeWriter

__all__ = [
    "AccumulatorClient",
    "Diagnostics",
    "DryRunReport",
    "Estimate",
    "OutcomeWriter",
    "QueryDiagnostics",
    "Release",
    "ReleaseClient",
    "ReleaseReport",
    "ReleaserConfig",
    "SealReport",
    "Totals",
    "compute_totals",
    "release_outcomes",
    "seal_outcomes",
]

# The modules with the fewest dependencies come first.
__getattr__ = create_lazy_getattr(
    __name__,
    __all__,
    ("writer", "config", "results", "reports", "accumulator.client", "sealing", "client", "totals"),
)
