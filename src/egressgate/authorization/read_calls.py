"""The call by which a worker or an ingest node answers a site's signed request for chunks, without a key.

The state process authorises the request, and signs the digest of the reply. It never sees the chunks.
"""

from typing import Annotated, Generic, Protocol, TypeVar

import msgspec

from egressgate.api.log import MAX_ROSTER_CHAIN_BYTES
from egressgate.api.model_log import ModelDescription
from egressgate.ledger.payload_file import PayloadFile
from egressgate.limits import CHUNK_SIZE_BYTES, MAX_PULL_RANGE_CHUNK_COUNT
from egressgate.transport.interfaces import Response
from egressgate.transport.rpc import Endpoint

MAX_SIGNED_READ_BYTES = MAX_ROSTER_CHAIN_BYTES + 2**20
MAX_READ_REPLY_BYTES = 2 * MAX_PULL_RANGE_CHUNK_COUNT * CHUNK_SIZE_BYTES  # A JSON reply has Base64.


class FileGrant(Protocol):
    @property
    def file(self) -> PayloadFile: ...


Grant = TypeVar("Grant", bound=FileGrant)


class ReplyOffer(msgspec.Struct, frozen=True, array_like=True):
    """Describes the body of a reply with status 200, which has verified chunks of one file."""

    file_sha256: str
    body_sha256: bytes
    size_bytes: Annotated[int, msgspec.Meta(ge=0, le=MAX_READ_REPLY_BYTES)]


class SignedRead(msgspec.Struct, frozen=True, array_like=True):
    """The site's request as it arrived."""

    headers: dict[str, str]
    body: bytes
    offer: ReplyOffer | None


class SignedReadDecision(msgspec.Struct, Generic[Grant], frozen=True, array_like=True):
    """With neither `response` nor `grant`, the state process must answer the site's request itself."""

    signer: bytes
    response: Response | None = None  # It is signed. With status 200, it lacks the offered body.
    grant: Grant | None = None  # If there was no offer of the requested file.


AUTHORIZE_PULL = Endpoint(
    "/worker/authorize-pull", SignedRead, SignedReadDecision[ModelDescription], MAX_SIGNED_READ_BYTES
)
