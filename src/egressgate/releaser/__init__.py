"""The half of the gate that reads raw rows, clips them per privacy unit and sums them.

`docs/python-api.md` describes `__all__`. Each name is imported at its first use, so that an agent
that needs only `OutcomeWriter` loads neither pyarrow nor TLS.
"""

from importlib import import_module
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from egressgate.releaser.client import ReleaseClient, release_outcomes
    from egressgate.releaser.config import ReleaserConfig
    from egressgate.releaser.reports import DryRunReport, Estimate, Release, ReleaseReport
    from egressgate.releaser.results import Diagnostics, QueryDiagnostics, Totals
    from egressgate.releaser.totals import compute_totals
    from egressgate.releaser.writer import OutcomeWriter

__all__ = [
    "Diagnostics",
    "DryRunReport",
    "Estimate",
    "OutcomeWriter",
    "QueryDiagnostics",
    "Release",
    "ReleaseClient",
    "ReleaseReport",
    "ReleaserConfig",
    "Totals",
    "compute_totals",
    "release_outcomes",
]

_NAMES_BY_MODULE = {
    "client": ("ReleaseClient", "release_outcomes"),
    "config": ("ReleaserConfig",),
    "reports": ("DryRunReport", "Estimate", "Release", "ReleaseReport"),
    "results": ("Diagnostics", "QueryDiagnostics", "Totals"),
    "totals": ("compute_totals",),
    "writer": ("OutcomeWriter",),
}


def __getattr__(name: str) -> object:
    for module, names in _NAMES_BY_MODULE.items():
        if name in names:
            return getattr(import_module(f"{__name__}.{module}"), name)
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
