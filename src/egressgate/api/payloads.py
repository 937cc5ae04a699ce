"""The fields and replies that every endpoint for chunks shares."""

from typing import Annotated

import msgspec

from egressgate.api.log import Message
from egressgate.limits import (
    CHUNK_SIZE_BYTES,
    MAX_FILE_CHUNK_COUNT,
    MAX_PULL_RANGE_CHUNK_COUNT,
    MAX_RANGE_CHUNK_COUNT,
)

ChunkIndex = Annotated[int, msgspec.Meta(ge=0, le=MAX_FILE_CHUNK_COUNT)]
ChunkData = Annotated[bytes, msgspec.Meta(max_length=MAX_RANGE_CHUNK_COUNT * CHUNK_SIZE_BYTES)]


class MissingChunks(Message, frozen=True, kw_only=True):
    """The reply to an upload of chunks. It is empty once the receiver has the whole payload."""

    indexes: Annotated[list[ChunkIndex], msgspec.Meta(max_length=MAX_FILE_CHUNK_COUNT)]


class Chunks(Message, frozen=True, kw_only=True):
    # The requested chunks, concatenated.
    data: Annotated[bytes, msgspec.Meta(max_length=MAX_PULL_RANGE_CHUNK_COUNT * CHUNK_SIZE_BYTES)]
