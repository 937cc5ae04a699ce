"""The gate's endpoints with which `gate recover` compares its sources, and learns that it has finished."""

from egressgate.api.log import Empty, Message
from egressgate.ledger.canonical import Count
from egressgate.ledger.roster import TreeHead
from egressgate.transport.rpc import Endpoint


class TreeQuery(Message, frozen=True, kw_only=True):
    generation: Count
    head: TreeHead
    # Only a command of 0.6.0 sets these. The gate ignores the first two, and refuses the last.
    asks_witnesses: bool = False
    skips_lost_witnesses: bool = False
    asks_branch_rho: bool = False


class TreeVerdict(Message, frozen=True, kw_only=True):
    is_prefix: bool  # Of the committed log, witnessed or not.
    # Only a leader of 0.6.0 sets these.
    is_on_shard_branch: bool = False
    is_contradicted: bool = False
    branch_rho: Count = 0


class RecoveryProgress(Message, frozen=True, kw_only=True):
    missing_file_count: int  # Of the releases whose file is neither on a replica majority nor logged as lost.
    delay_reason: str | None  # None if nothing remains to be copied.


class PendingRestore(Message, frozen=True, kw_only=True):
    restore_id: (
        bytes | None
    )  # None unless the group was restored from `node backup`, and not recovered since.


RESTORED_REASON = (
    "the gate was restored from a backup; its owner must run `egressgate gate recover`, "
    "of version 0.6.0 or later"
)

# Role owner. Leader only.
READ_PENDING_RESTORE = Endpoint("/v1/pending-restore", Empty, PendingRestore)  # Also role releaser.
BEGIN_RECOVERY = Endpoint("/v1/begin-recovery", Empty, PendingRestore)
# It takes the reply of `BEGIN_RECOVERY`. ConflictError if the group was restored since.
FINISH_RECOVERY = Endpoint("/v1/finish-recovery", PendingRestore, Empty)
COMPARE_TREE = Endpoint("/v1/compare-tree", TreeQuery, TreeVerdict)
GET_RECOVERY_PROGRESS = Endpoint("/v1/recovery-progress", Empty, RecoveryProgress)
