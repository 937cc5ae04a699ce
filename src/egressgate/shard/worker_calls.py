"""The calls from an ingest worker to its state process. Only `RECOVER_CHUNKS` carries bytes of a payload.

An ingest node makes those for uploads and reads too. It may be of another release, so a message that
changes needs a new path.
"""

from typing import Annotated

import msgspec

from egressgate.api.ingest import INGEST_NODE_ROLE
from egressgate.api.log import MAX_ROSTER_CHAIN_BYTES, Empty
from egressgate.api.vendor import OPERATOR_ROLES, SiteChunks, SiteChunksRequest
from egressgate.authorization.read_calls import MAX_SIGNED_READ_BYTES, SignedRead, SignedReadDecision
from egressgate.ledger.payload_file import PayloadFile
from egressgate.shard.object_keys import ObjectPart
from egressgate.shard.payload_stores import Position, ReadGrant, WriteGrant
from egressgate.transport.interfaces import Response
from egressgate.transport.rpc import Endpoint

# A roster chain, the digests of the largest file, and a worker's pending forwards.
_MAX_CALL_BYTES = MAX_ROSTER_CHAIN_BYTES + 2**20
READER_ROLES = (*OPERATOR_ROLES, INGEST_NODE_ROLE)  # An ingest node reads for the operator.


class _WorkerMessage(msgspec.Struct, frozen=True, array_like=True):
    pass


class VerifiedUpload(_WorkerMessage, frozen=True):
    """A request to `DELIVER_CHUNKS` whose signature the worker has verified."""

    signer: str
    digest: bytes  # Which the reply's signature covers.
    is_json: bool
    body: bytes  # A `ChunkDelivery` without its `data`, in the request's encoding.
    size_bytes: int  # Of that `data`.


class UploadDecision(_WorkerMessage, frozen=True):
    """It has a grant or the signed reply. With neither, the worker's grant has ended, and it asks again."""

    response: Response | None = None
    grant: WriteGrant | None = None
    member_ids: tuple[int, ...] = ()  # The replicas to which the worker forwards the file's ranges.
    keeps_grant: bool = False  # With a response: whether further ranges may use the worker's grant.
    is_part_refused: bool = False  # The worker must delete `WrittenRange.part`.


class WrittenRange(_WorkerMessage, frozen=True):
    grant: WriteGrant
    start: int
    end: int
    error: tuple[int, str] | None  # The number and text of the write's error.
    part: ObjectPart | None = None  # The object, if the grant has `objects`.


class ForwardReport(_WorkerMessage, frozen=True):
    """One worker's forwards that have outlasted their uploads. It replaces that worker's earlier report."""

    worker_id: int
    sequence: int
    pending: list[tuple[int, str, Position]]  # The receiver's member ID, the key and the leaf.


class WrittenUpload(_WorkerMessage, frozen=True):
    upload: VerifiedUpload
    written: WrittenRange
    is_on_majority: bool  # Whether enough other replicas have accepted the range.
    forwards: ForwardReport


class RefusedUpload(_WorkerMessage, frozen=True):
    upload: VerifiedUpload
    key: str | None  # Of the site that has sent invalid chunks.
    # The error reply, which the worker cannot sign.
    status: Annotated[int, msgspec.Meta(ge=400, le=599)]
    body: bytes


class ForwardedFile(_WorkerMessage, frozen=True):
    key: str
    position: Position
    file: PayloadFile


class ForwardDecision(_WorkerMessage, frozen=True):
    grant: WriteGrant | None  # None if this replica has the file.


class RangeAcceptance(_WorkerMessage, frozen=True):
    is_accepted: bool  # Otherwise the grant has ended.
    is_complete: bool


class ReadDecision(_WorkerMessage, frozen=True):
    grant: ReadGrant | None  # None if no stored leaf names a file, or if it is erased.


class CopyJob(_WorkerMessage, frozen=True):
    """Copy the chunks from `start` up to `end` from a worker of `member_id`, which has the whole file."""

    job_id: int
    member_id: int
    grant: WriteGrant
    start: int
    end: int


class CopyJobReply(_WorkerMessage, frozen=True):
    job: CopyJob | None  # None if there was none within the call's timeout.


class CopyJobResult(_WorkerMessage, frozen=True):
    job_id: int
    written: WrittenRange | None  # None if the member has not sent the chunks.


# A gate's upload: one grant for each file and worker, and one acceptance for each request.
AUTHORIZE_UPLOAD = Endpoint("/worker/authorize-upload", VerifiedUpload, UploadDecision, _MAX_CALL_BYTES)
ACCEPT_UPLOAD = Endpoint("/worker/accept-upload", WrittenUpload, UploadDecision, _MAX_CALL_BYTES)
REFUSE_UPLOAD = Endpoint("/worker/refuse-upload", RefusedUpload, Response, _MAX_CALL_BYTES)
REPORT_FORWARDS = Endpoint("/worker/report-forwards", ForwardReport, Empty, _MAX_CALL_BYTES)
# The same steps for a range that another replica has forwarded.
AUTHORIZE_FORWARD = Endpoint("/worker/authorize-forward", ForwardedFile, ForwardDecision, _MAX_CALL_BYTES)
ACCEPT_FORWARD = Endpoint("/worker/accept-forward", WrittenRange, RangeAcceptance, _MAX_CALL_BYTES)
# An operator's read. The worker passes on that client's identity, so these two need `READER_ROLES`.
AUTHORIZE_READ = Endpoint("/worker/authorize-read", SiteChunksRequest, ReadDecision)
# For a worker that cannot read the chunks. The state process repairs the file from its peers.
RECOVER_CHUNKS = Endpoint("/worker/recover-chunks", SiteChunksRequest, SiteChunks)
# A site's `READ_MIRROR_CHUNKS`.
AUTHORIZE_SITE_READ = Endpoint(
    "/worker/authorize-site-read", SignedRead, SignedReadDecision[ReadGrant], MAX_SIGNED_READ_BYTES
)
# The first call waits until there is a job.
TAKE_COPY_JOB = Endpoint("/worker/take-copy-job", Empty, CopyJobReply)
FINISH_COPY_JOB = Endpoint("/worker/finish-copy-job", CopyJobResult, Empty, _MAX_CALL_BYTES)
