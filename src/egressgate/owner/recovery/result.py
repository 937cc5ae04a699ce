"""What `gate recover` reports."""

import datetime

import msgspec

from egressgate.api.gate import WithheldRelease


class Successor(msgspec.Struct, frozen=True, kw_only=True):
    """A new, paused log that replaces one whose newest entries are lost, and what that costs."""

    origin: str
    lost_entry_count: int = 0  # A lower bound, if the log had diverged or only standard witnesses held more.
    forfeited_rho: int = 0  # What the open period is charged beyond its known spend.
    forfeited_until: datetime.datetime | None = None  # No budget is left before it. None if some is left.
    closed_through: datetime.date | None = None  # No window up to it can be released. None for a closed site.
    # These are None if an earlier, interrupted run started the successor.
    cause: str | None = None  # Why the log that it replaces cannot continue.
    full_forfeit_reasons: tuple[str, ...] | None = None  # Empty if the evidence bounds the lost spend.
    restored_command_count: int | None = None  # The archive's commands that the gate had lost.
    unacknowledged_commands: tuple[str, ...] | None = None  # The types of those that do not carry over.
    differing_settings: tuple[str, ...] | None = None  # The surviving commands differ in these.


class Recovery(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    refilled_count: int  # Entries copied back from the aggregator's mirror.
    successor: Successor | None
    is_preview: bool = False  # `successor` has not started. In a dry run, nothing was copied either.
    is_stopped: bool = False  # A stop is in force: the archive's, or one that the gate's disks hold.
    lost_withdrawals: tuple[str, ...] = ()  # The commands that repeat those that only the model log holds.
    withheld_releases: tuple[WithheldRelease, ...] = ()
    abandoned_roster_count: int = 0  # The archive's last rosters, which the log has replaced by others.
    unfinished_reason: str | None = None  # A source has not answered, or holds something that the gate lacks.
    missing_file_count: int = 0  # Of the payload files that are neither copied nor logged as lost.
