"""The log lines that a leader writes for a SIEM. They hold no totals, noise or payload."""

import datetime
import logging
from collections.abc import Mapping

import msgspec

from egressgate.ledger.commands import Action

logger = logging.getLogger(__name__)


def log_release(window: datetime.date, indexes: list[int], refusals: Mapping[str, str]) -> None:
    """Write at most two lines for a request, however many queries it has."""
    if indexes:
        fields = {"window": window, "release_count": len(indexes), "first_index": min(indexes)}
        logger.info("committed releases", extra={"event": "release", **fields})
    if refusals:
        fields = {"window": window, "release_count": len(refusals)}
        reason = next(iter(refusals.values()))
        logger.warning("refused releases: %.200s", reason, extra={"event": "release-refused", **fields})


def log_command(action: Action, index: int) -> None:
    fields = msgspec.to_builtins(action)
    name = fields.pop("type")
    logger.info("committed the owner's %s", name, extra={"event": name, "index": index, "action": fields})
