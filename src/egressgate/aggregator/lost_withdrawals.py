"""Defers a site whose log has lost a withdrawal that the model log registered.

After a restore, the log can pass the withdrawal's position with other entries, end without it, or continue
on another branch of its roster chain.
"""

import datetime
import logging
from collections.abc import Mapping

from msgspec.structs import asdict

from egressgate.aggregator.mirror_heads import SiteRead
from egressgate.aggregator.session import Session
from egressgate.api import vendor
from egressgate.api.merge_state import format_withdrawal_command, is_covered
from egressgate.errors import UnavailableError
from egressgate.ledger.commands import Erase, Withdraw
from egressgate.ledger.formats import FIRST_FORMATS, LogFeature
from egressgate.ledger.roster import Enrolment
from egressgate.transport.group_client import ShardClient

# No release or withdrawal covers it, so its state is "closed" exactly if the site is.
_FUTURE_WINDOW = datetime.date(9000, 1, 1)

logger = logging.getLogger(__name__)


async def fail_lost_withdrawals(
    session: Session, reads: Mapping[int, SiteRead], head_reads: Mapping[int, SiteRead]
) -> None:
    """Fail each of `head_reads`, which end at the mirrors' heads, that lacks a registered withdrawal.

    `reads` start at the cursors. They are the same as `head_reads`, except in a pinned merge.
    """
    ranges = await session.model_log_client.fetch_withdrawal_ranges()
    for slot, read in head_reads.items():
        if read.releases is None or read.enrolment.origin not in ranges:
            continue
        logged = {
            item.limit_range()
            for part in filter(None, (reads[slot].releases, read.releases))
            for item in part.withdrawals
        }
        lost = [
            each.selection
            for each in ranges[read.enrolment.origin]
            if reads[slot].cursor_position < each.position <= read.withdrawal.position
            and not is_covered(each.selection, logged)
        ]
        if any(isinstance(each, Erase) for each in lost) and await _cannot_erase(session, read.enrolment):
            logger.warning(
                "%s has lost an erasure, and is closed in a log format without erasures; only `egressgate "
                "vendor remove-site --erase` deletes those payloads",
                read.enrolment.site,
            )
            withdrawals = (Withdraw(**asdict(each)) for each in lost)
            lost = [each for each in withdrawals if not is_covered(each, logged)]
        if commands := list(map(format_withdrawal_command, lost)):
            read.releases = None
            read.error = UnavailableError(
                f"the log of {read.enrolment.site} has lost a withdrawal that the model log registered; "
                f"its owner must repeat it: {', '.join(dict.fromkeys(commands))}"
            )


async def _cannot_erase(session: Session, enrolment: Enrolment) -> bool:
    """Return whether the mirror shows a closed log, which can activate no format, without erasures."""
    if enrolment.mirror is None:
        return False
    request = vendor.StatusRequest(origins=[enrolment.origin], window=_FUTURE_WINDOW)
    try:
        group = ShardClient(session.http, session.get_shard_urls(enrolment.mirror))
        (status,) = (
            await group.call(vendor.READ_WINDOW_STATUS, request, session.shard_timeout_seconds)
        ).sites
    except UnavailableError:
        return False
    return status.state == "closed" and (status.log_format or 1) < FIRST_FORMATS[LogFeature.ERASURE]
