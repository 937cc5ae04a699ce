"""The exclusion of a replica group's silent members, as gates, the model log and shards present it."""

from collections.abc import Collection
from typing import Annotated

import msgspec

from egressgate.api.log import Empty, Message
from egressgate.errors import ActionNeededError, ConflictError
from egressgate.transport.rpc import Endpoint

EXCLUDE_COMMAND = "egressgate node exclude NODE --disks-not-restored"


class MembershipReport(Message, frozen=True, kw_only=True):
    """One replica's view of its group."""

    excluded_ids: tuple[int, ...]
    # The included members that it cannot reach, and without which it has no quorum or stays unverified.
    awaited_ids: tuple[int, ...] = ()

    def collect_metrics(self) -> dict[str, float]:
        return {"excluded_members": len(self.excluded_ids), "awaited_members": len(self.awaited_ids)}


class ExclusionRequest(Message, frozen=True, kw_only=True):
    """An administrator's statement that no running member's disk was restored, and whom to exclude."""

    member_id: Annotated[int, msgspec.Meta(ge=0)]


def describe_members(member_ids: Collection[int]) -> str:
    return f"member{'s' * (len(member_ids) > 1)} {', '.join(map(str, sorted(member_ids)))}"


def describe_stall(awaited_ids: Collection[int]) -> str:
    """Return the cause and the remedy, for each reply of a replica that has `awaited_ids`."""
    return (
        f"the group waits for {describe_members(awaited_ids)}, because the running replicas have rebooted or "
        "are excluded. Start what is down, or, if no running replica's disk was restored, run "
        f"`{EXCLUDE_COMMAND}`"
    )


def check_forced_exclusion(
    member_id: int, member_count: int, running_ids: Collection[int], restored_ids: Collection[int]
) -> None:
    """Raise unless `running_ids` may continue without `member_id`.

    `restored_ids` are the running members whose disks are known to be restored or empty.
    """
    if member_id >= member_count:
        raise ConflictError(f"the group has no member {member_id}")
    if member_id in running_ids:
        raise ConflictError(f"member {member_id} is running; only a stopped replica can be excluded")
    if restored_ids:
        raise ConflictError(
            f"the disk of {describe_members(restored_ids)} was restored or emptied, so it may lack entries "
            f"that only member {member_id} has; start or replace member {member_id}"
        )
    if 2 * len(running_ids) <= member_count:
        raise ActionNeededError(
            f"an exclusion needs {member_count // 2 + 1} running members, and only "
            f"{describe_members(running_ids)} answered"
        )


# Each replica answers both itself, also while it is unverified or has no leader.
READ_MEMBERSHIP = Endpoint("/v1/membership", Empty, MembershipReport)
# It excludes every silent member, and replies once that is durable. Repeating it changes nothing.
EXCLUDE_MEMBER = Endpoint("/v1/exclude-member", ExclusionRequest, MembershipReport)
