"""What the vendor's groups know of their own restores, for merges and for sites' recoveries."""

from egressgate.api.log import MAX_BATCH_BYTES, Empty, Message
from egressgate.api.witness import LogQuery
from egressgate.transport.rpc import Endpoint


class RestoreTime(Message, frozen=True, kw_only=True):
    time: int | None  # None if no restore is known. Whatever the restore has lost is older.


class SiteMoves(Message, frozen=True, kw_only=True):
    enrolments: tuple[str, ...]  # The signed enrolment of each move that a shard has listed.


# Role operator. The model log's leader answers for its group, and a shard's replica from `LossRecord`.
READ_RESTORE_TIME = Endpoint("/v1/restore-time", Empty, RestoreTime)
# Role operator. The last step of `model recover`, with the moves on every shard of `operator.toml`.
FINISH_MODEL_RECOVERY = Endpoint("/v1/finish-model-recovery", SiteMoves, Empty, MAX_BATCH_BYTES)
# Unsigned: the origin's random suffix is the capability. Unavailable between a restore and `model recover`.
READ_SITE_MOVES = Endpoint("/v1/site-moves", LogQuery, SiteMoves)
