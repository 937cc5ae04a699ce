"""An unfinished roster change, and the rule that decides whether a command continues it.

The file may come from a backup, and its keys may have leaked since. So the caller and the log decide, and
the file alone never does (journal/directory-is-no-authority.md).
"""

import itertools
from collections.abc import Sequence
from typing import Literal

import msgspec
from msgspec.structs import replace

from egressgate.errors import ConflictError, NotFoundError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.roster import Roster
from egressgate.owner.recovery import build_next_roster

REPLACEMENT_PREFIX = "replace-replica "  # Of a description. The member ID follows.

# These create no keys, and no later call continues them. Their file remains only if the command was killed.
_REBUILT_CHANGES = "announce ", "remove-site ", "set-enrolment", "raise-serials"


class ChangeRequest(msgspec.Struct, frozen=True):
    description: str  # The command, with the arguments that identify the change.
    is_prepare_only: bool = False
    is_resume: bool = False
    creates_keys: bool = True  # Otherwise `description` states the whole result, so a repeat is idempotent.
    continues_pending: bool = True  # False if `description` omits an argument that affects the roster.


class PendingChange(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    description: str
    roster: Roster
    # Whether a submission may be in progress. It is False after `--prepare`, while an offline signature is
    # awaited, and after the log's acknowledgement.
    is_submitted: bool = True
    # Other unfinished replacements. A group without a quorum may need all of their replicas to log any.
    queued_changes: tuple["PendingChange", ...] = ()

    def has_free_epoch(self, chain: RosterChain) -> bool:
        return self.roster.epoch >= len(chain.notes)

    def is_newest_change(self, chain: RosterChain) -> bool:
        """Return whether `chain` has the roster, followed only by those of successor logs."""
        links = itertools.pairwise(chain.rosters[self.roster.epoch :])
        return self.roster in chain.rosters and all(old.generation < new.generation for old, new in links)

    def may_await_handover(self, chain: RosterChain) -> bool:
        return self.has_free_epoch(chain) or (self.is_submitted and self.is_newest_change(chain))


def _has_lost_epoch_to_queue(pending: PendingChange, chain: RosterChain) -> bool:
    """Return whether a queued replacement, whose submission had timed out, took the epoch of `pending`."""
    return any(
        each.roster.epoch == pending.roster.epoch and each.roster in chain.rosters
        for each in pending.queued_changes
    )


def list_unfinished_changes(pending: PendingChange, chain: RosterChain) -> list[PendingChange]:
    """Return `pending`, and then its queued changes. One that `chain` lacks gets the next epoch."""
    changes, movable_changes = [replace(pending, queued_changes=())], list(pending.queued_changes)
    if _has_lost_epoch_to_queue(pending, chain):
        movable_changes.insert(0, changes.pop())
    for change in movable_changes:
        member_id = int(change.description.removeprefix(REPLACEMENT_PREFIX))
        replicas, replica = list(chain.roster.replicas), change.roster.replicas[member_id]
        if change.roster in chain.rosters:
            changes.append(change)
        elif replica.serial > replicas[member_id].serial:
            replicas[member_id] = replica
            changes.append(replace(change, roster=build_next_roster(chain, replicas=tuple(replicas))))
    return changes


def split_changes(
    request: ChangeRequest, changes: Sequence[PendingChange], chain: RosterChain
) -> tuple[PendingChange | None, tuple[PendingChange, ...]]:
    """Return the change that `request` repeats, and the replacements that wait behind it.

    Raise if `request` would discard another change that the log lacks.
    """
    others = []
    for other in (each for each in changes if each.description != request.description):
        is_unlogged = other.has_free_epoch(chain)
        if all(each.description.startswith(REPLACEMENT_PREFIX) for each in (request, other)):
            if is_unlogged or other.roster in chain.rosters:  # A logged one still lacks its confirmation.
                others.append(other)
        elif is_unlogged and not other.description.startswith(_REBUILT_CHANGES):
            option = "" if other.description.startswith("accept-proposal ") else " with --resume"
            raise ConflictError(
                f"`roster {other.description}` is unfinished; repeat it{option}, or run `roster cancel`"
            )
    return next((each for each in changes if each.description == request.description), None), tuple(others)


def select_change(
    request: ChangeRequest, pending: PendingChange | None, chain: RosterChain
) -> PendingChange | None:
    """Return `pending` if `request` continues it, or None if `request` makes a new change."""
    if request.continues_pending and pending is not None and pending.description == request.description:
        is_free = pending.has_free_epoch(chain)
        if request.is_resume:
            is_continued = is_free or pending.roster in chain.rosters
        elif request.creates_keys:  # Only the second step of `--prepare`, or of an offline signature.
            is_continued = is_free and not pending.is_submitted
        else:
            is_continued = is_free or pending.is_newest_change(chain)
        if is_continued:
            return pending
    if request.is_resume:
        raise NotFoundError(
            f"no `roster {request.description}` is unfinished; omit --resume to make a new change"
        )
    return None
