"""A candidate is a logged version that no site pulls by default until the vendor promotes it.

Every other new version waits for that decision, so only the newest version can be undecided. A candidate's
parent is therefore the stable version before it, and a rejected one is followed by a revert to that parent.
"""

from typing import Literal

from egressgate.errors import ActionNeededError, ConflictError, InputError, NotFoundError

# It is in the version's payload, which only the vendor reads, and so a refill from the mirror restores it.
VersionRole = Literal["candidate", "rejection"]
VersionState = Literal["candidate", "stable", "rejected"]


def check_next_role(role: VersionRole | None, newest_version: int, newest_state: VersionState) -> None:
    """Raise unless a version with `role` may follow `newest_version`, which is 0 in an empty log."""
    if role == "rejection":
        if newest_state != "rejected":
            raise ConflictError(f"version {newest_version} is the newest, and is not rejected")
    elif newest_state == "candidate":
        raise ActionNeededError(
            f"version {newest_version} is a candidate, and every new version waits for its decision; run "
            f"`egressgate model promote {newest_version}` or `egressgate model reject {newest_version}`"
        )
    elif newest_state == "rejected":
        raise ActionNeededError(
            f"the rejection of version {newest_version} is not finished; "
            f"run `egressgate model reject {newest_version}` again"
        )
    elif role == "candidate" and newest_version == 0:
        raise InputError(
            "version 1 cannot be a candidate, because sites would have no default version; "
            "run `egressgate model init` first"
        )


def check_selection(version: int | None, *, is_candidate: bool) -> None:
    if is_candidate and version is not None:
        raise InputError(f"a pull takes the candidate or version {version}, not both")


def require_candidate(newest_state: VersionState) -> None:
    if newest_state != "candidate":
        raise NotFoundError("the model log has no undecided candidate")
