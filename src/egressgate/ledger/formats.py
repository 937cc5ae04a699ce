"""The formats of a site log, and the features that each adds.

A log starts in format 1, and moves to a later one only at an `activate-format` command. A reader that lacks
the format stops at that command, so the command is always encoded in the format that precedes it.
"""

import enum

LOG_FORMAT = 4  # The newest that an owner can activate.


class LogFeature(enum.Enum):
    """Each value names the feature in error messages."""

    LIFETIME_CAP = "a lifetime cap"
    COMMAND_CHAIN = "a command with previous_sha256 or expires_at"
    PLAN_VERSION_2 = "a plan with tensors, table, encoding, cadence or a larger size"
    STOP_ENTRY = "a stop entry"
    ROSTER_DIGESTS = "a roster chain that requests do not carry"
    PAYLOAD_FILES = "a payload file, or the entry of its loss"
    SUCCESSOR_START = "a start-successor command"
    BRANCH_SPEND = "a branch-spend entry"
    ERASURE = "an erasure or a retention period"
    PLAN_VERSION_3 = "a plan with over 16,777,216 values or 2,048 tensors"
    REPLAY = "a replay key, or a release with replay_sha256"
    REPLICA_COUNT_CHANGE = "a change of the number of replicas"
    FORFEIT_AMOUNT = "a forfeit with an amount"


FIRST_FORMATS = {
    LogFeature.LIFETIME_CAP: 2,
    LogFeature.COMMAND_CHAIN: 3,
    LogFeature.PLAN_VERSION_2: 3,
    LogFeature.STOP_ENTRY: 3,
    LogFeature.ROSTER_DIGESTS: 3,
    LogFeature.PAYLOAD_FILES: 3,
    LogFeature.SUCCESSOR_START: 3,
    LogFeature.BRANCH_SPEND: 3,
    LogFeature.ERASURE: 3,
    LogFeature.PLAN_VERSION_3: 4,
    LogFeature.REPLAY: 4,
    LogFeature.REPLICA_COUNT_CHANGE: 4,
    LogFeature.FORFEIT_AMOUNT: 4,
}
PLAN_FEATURES = {2: LogFeature.PLAN_VERSION_2, 3: LogFeature.PLAN_VERSION_3}  # By the plan's version.


def find_plan_format_error(plan_version: int, log_format: int) -> str | None:
    """Return why a log in `log_format` cannot approve such a plan, and the remedy. None if it can."""
    if (feature := PLAN_FEATURES.get(plan_version)) is None or log_format >= FIRST_FORMATS[feature]:
        return None
    return (
        f"{feature.value} needs log format {FIRST_FORMATS[feature]}; the site must upgrade its "
        "gate, releaser and auditors, and then its owner runs `egressgate policy activate-format`"
    )
