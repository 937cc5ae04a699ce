"""Computes logged releases again from the site's files and their recorded seeds. See `docs/replay.md`."""

from egressgate.replay.releases import replay_releases
from egressgate.replay.report import ReplayedRelease, ReplayReport, UnitUsage

__all__ = ["ReplayReport", "ReplayedRelease", "UnitUsage", "replay_releases"]
