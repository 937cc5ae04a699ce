"""The stored term and vote: the two newest links of a hash chain, in two alternating slots.

A slot fills a 4 KiB block, so that a torn write leaves the other slot intact. The first fields of a slot
are the same in every release, and state the format version of all files in the data directory.
"""

import hashlib
import struct
from typing import NamedTuple

from egressgate.errors import CorruptStateError, UpgradeNeededError
from egressgate.raft.replica import Vote
from egressgate.storage.entries import DIGEST_SIZE_BYTES
from egressgate.storage.interfaces import File
from egressgate.storage.sealed import CHECKSUM_SIZE_BYTES, seal, unseal

STORAGE_VERSION = 1
SLOT_SIZE_BYTES = 4096
_MAGIC = b"egg-vote"
_SLOT = struct.Struct(">8sBQ32sQbQ")


class VoteLink(NamedTuple):
    sequence: int
    previous_digest: bytes
    vote: Vote

    def encode_fields(self) -> bytes:
        return _SLOT.pack(_MAGIC, STORAGE_VERSION, self.sequence, self.previous_digest, *self.vote)

    def encode_slot(self) -> bytes:
        return seal(self.encode_fields().ljust(SLOT_SIZE_BYTES - CHECKSUM_SIZE_BYTES, b"\0"))

    def compute_digest(self) -> bytes:
        return hashlib.sha256(self.encode_fields()).digest()


class VoteFile:
    def __init__(self, file: File) -> None:
        self._file = file
        self._set_head(max(self._read_links(), default=VoteLink(0, bytes(DIGEST_SIZE_BYTES), Vote(0))))

    def is_intact(self) -> bool:
        """Check both slots. No write may be in flight."""
        links = self._read_links()
        return len(links) == 2 and self.head in links

    def contains_digest(self, digest: bytes) -> bool:
        """The marker is rewritten after each vote, so it can name only the head or the link before it."""
        return digest in (self.head_digest, self.head.previous_digest)

    async def store_vote(self, vote: Vote) -> None:
        link = VoteLink(self.head.sequence + 1, self.head_digest, vote)
        self._file.overwrite(link.sequence % 2 * SLOT_SIZE_BYTES, link.encode_slot())
        await self._file.sync()
        self._set_head(link)

    async def rewrite_slots(self) -> None:
        """Create or repair both slots, one at a time, so that the newest intact one is never at risk."""
        self._file.append(bytes(max(0, 2 * SLOT_SIZE_BYTES - self._file.get_size_bytes())))
        await self.store_vote(self.head.vote)
        await self.store_vote(self.head.vote)

    def _set_head(self, link: VoteLink) -> None:
        self.head = link
        self.head_digest = link.compute_digest()

    def _read_links(self) -> list[VoteLink]:
        links = []
        for offset in (0, SLOT_SIZE_BYTES):
            try:
                slot = unseal(self._file.read_with_zero_fill(offset, SLOT_SIZE_BYTES))
            except CorruptStateError:
                continue
            magic, version, sequence, previous_digest, *vote = _SLOT.unpack_from(slot)
            if (magic, version) != (_MAGIC, STORAGE_VERSION):
                raise UpgradeNeededError(
                    f"the Raft storage has version {version}, expected {STORAGE_VERSION}"
                )
            links.append(VoteLink(sequence, previous_digest, Vote(*vote)))
        return links
