"""Defers a site whose log has lost a withdrawal that the model log registered.

After a restore, the log can pass the withdrawal's position with other entries, end without it, or continue
on another branch of its roster chain.
"""

from collections.abc import Mapping

from egressgate.aggregator.mirror_heads import SiteRead
from egressgate.aggregator.model_log_client import ModelLogClient
from egressgate.errors import UnavailableError
from egressgate.ledger.commands import Erase, Withdraw


async def fail_lost_withdrawals(
    client: ModelLogClient, reads: Mapping[int, SiteRead], head_reads: Mapping[int, SiteRead]
) -> None:
    """Fail each of `head_reads`, which end at the mirrors' heads, that lacks a registered withdrawal.

    `reads` start at the cursors. They are the same as `head_reads`, except in a pinned merge.
    """
    ranges = await client.fetch_withdrawal_ranges()
    for slot, read in head_reads.items():
        if read.releases is None or read.enrolment.origin not in ranges:
            continue
        logged = {
            item.limit_range()
            for part in filter(None, (reads[slot].releases, read.releases))
            for item in part.withdrawals
        }
        commands = [
            _format_command(each.selection)
            for each in ranges[read.enrolment.origin]
            if reads[slot].cursor_position < each.position <= read.withdrawal.position
            and not any(
                isinstance(selection, type(each.selection)) and selection.covers_range(each.selection)
                for selection in logged
            )
        ]
        if commands:
            read.releases = None
            read.error = UnavailableError(
                f"the log of {read.enrolment.site} has lost a withdrawal that the model log registered; "
                f"its owner must repeat it: {', '.join(dict.fromkeys(commands))}"
            )


def _format_command(selection: Withdraw) -> str:
    options = [f"--from {selection.first_window}"] if selection.first_window else []
    options += [f"--to {selection.last_window}", *(f"--query {name}" for name in selection.queries)]
    return (
        f"`egressgate policy {'erase' if isinstance(selection, Erase) else 'withdraw'} {' '.join(options)}`"
    )
