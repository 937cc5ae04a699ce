"""The vendor's operator: merging, inspection and fleet status.

`docs/python-api.md` describes `__all__`. Each name is imported at its first use, so that a command
that merges nothing does not load NumPy.
"""

from typing import TYPE_CHECKING

from egressgate.node.imports import create_lazy_getattr

if TYPE_CHECKING:
    from egressgate.aggregator.candidates import (
        fetch_rollout,
        promote_candidate,
        reject_candidate,
        roll_out_candidate,
    )
    from egressgate.aggregator.config import OperatorConfig
    from egressgate.aggregator.fleet import FleetSite, fetch_fleet_status, propose_plan
    from egressgate.aggregator.inspection import (
        Recomputation,
        describe_version,
        fetch_model,
        list_versions,
        recompute_version,
    )
    from egressgate.aggregator.results import MergePreview, VersionDetail, VersionResult, VersionSummary
    from egressgate.aggregator.session import Session, open_session, run_operation
    from egressgate.aggregator.statistics_export import (
        StatisticsExport,
        export_pending_statistics,
        export_statistics,
    )
    from egressgate.aggregator.versions import (
        initialize_model,
        merge_preview,
        merge_releases,
        preview_merge,
        publish_model,
        revert_model,
    )
    from egressgate.lineage.recipe import Recipe

__all__ = [
    "FleetSite",
    "MergePreview",
    "OperatorConfig",
    "Recipe",
    "Recomputation",
    "Session",
    "StatisticsExport",
    "VersionDetail",
    "VersionResult",
    "VersionSummary",
    "describe_version",
    "export_pending_statistics",
    "export_statistics",
    "fetch_fleet_status",
    "fetch_model",
    "fetch_rollout",
    "initialize_model",
    "list_versions",
    "merge_preview",
    "merge_releases",
    "open_session",
    "preview_merge",
    "promote_candidate",
    "propose_plan",
    "publish_model",
    "recompute_version",
    "reject_candidate",
    "revert_model",
    "roll_out_candidate",
    "run_operation",
]

# The modules with the fewest dependencies come first.
__getattr__ = create_lazy_getattr(
    __name__,
    __all__,
    ("config", "session", "fleet", "results", "inspection", "statistics_export", "versions", "candidates"),
)
