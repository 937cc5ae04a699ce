"""Frames between the members of a replica group: a version byte, then one MessagePack array."""

import struct
from enum import IntEnum
from typing import Annotated

import msgspec

from egressgate.errors import FormatError, UpgradeNeededError
from egressgate.storage.entries import MAX_BATCH_ENTRY_COUNT

FRAME_VERSION = 1
MAX_NUMBER = 2**62
NO_INCARNATION = 0
# No request has this sequence. A reply with it says that a large frame of the leader is still arriving.
PARTIAL_FRAME_SEQUENCE = 0
Number = Annotated[int, msgspec.Meta(ge=0, le=MAX_NUMBER)]


class _Frame(msgspec.Struct, array_like=True, frozen=True, forbid_unknown_fields=True):
    incarnation: Number  # The sender's.


class VoteRequest(_Frame, tag=0, frozen=True):
    term: Number  # In a pre-vote, the term that the sender would move to.
    is_pre_vote: bool
    last_index: Number
    last_term: Number


class VoteReply(_Frame, tag=1, frozen=True):
    term: Number  # In a granted pre-vote, the requested term; otherwise the sender's.
    requester_incarnation: Number
    is_verified: bool
    is_pre_vote: bool
    is_granted: bool


class AppendRequest(_Frame, tag=2, frozen=True):
    """Entries that follow the stated prefix. With no entries it is a heartbeat."""

    term: Number
    sequence: Number  # Rises with each round of requests in a term; replies echo it.
    previous_index: Number
    previous_digest: bytes
    commit_index: Number
    verified_incarnation: Number  # The receiver's incarnation, once all members acknowledged its record.
    is_reply_optional: bool  # If so, a verified receiver that accepts the request stays silent.
    entries: Annotated[list[bytes], msgspec.Meta(max_length=MAX_BATCH_ENTRY_COUNT)]


class AppendReply(_Frame, tag=3, frozen=True):
    term: Number
    requester_incarnation: Number
    is_verified: bool
    sequence: Number
    is_accepted: bool
    index: Number  # If accepted, the end of the durable matching prefix; otherwise the prefix to try next.


class CommitNotice(_Frame, tag=4, frozen=True):
    """The leader's commit index, for a follower that should not wait for the next heartbeat."""

    term: Number
    commit_index: Number


class TransferRequest(_Frame, tag=5, frozen=True):
    """Asks a follower that holds the whole log to start an election, if it reaches a quorum."""

    term: Number


class TermNotice(_Frame, tag=6, frozen=True):
    """Tells the leader of an earlier term to step down."""

    term: Number


REPAIR_REQUEST = struct.Struct(">Q32s")  # An index and a digest.


class CallKind(IntEnum):
    APPLICATION = 0
    REPAIR = 1


class CallRequest(_Frame, tag=8, frozen=True):
    call_id: Number
    kind: CallKind
    commit_notice: CommitNotice | None
    body: bytes


class CallReply(_Frame, tag=9, frozen=True):
    requester_incarnation: Number
    call_id: Number
    error: str | None
    body: bytes


Message = VoteRequest | VoteReply | AppendRequest | AppendReply | CommitNotice | TransferRequest | TermNotice
Frame = Message | CallRequest | CallReply

_VERSION_PREFIX = bytes([FRAME_VERSION])
_ENCODER = msgspec.msgpack.Encoder()
_DECODER: msgspec.msgpack.Decoder[Frame] = msgspec.msgpack.Decoder(Frame)


def encode_frame(frame: Frame) -> bytes:
    return _VERSION_PREFIX + _ENCODER.encode(frame)


def decode_frame(encoded: bytes) -> Frame:
    if not encoded:
        raise FormatError("a peer frame is empty")
    if encoded[0] != FRAME_VERSION:
        raise UpgradeNeededError(f"a peer frame has version {encoded[0]}, expected {FRAME_VERSION}")
    try:
        return _DECODER.decode(memoryview(encoded)[1:])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise FormatError(f"a peer frame does not parse: {error}") from error
