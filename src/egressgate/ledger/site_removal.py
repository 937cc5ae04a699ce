"""The vendor's removals of sites, as annotations of the model log's roster chain.

Every site reads that chain, so a removal names its site only by a digest of the origin, which has a random
suffix, and masks the size of the site's log with another digest of it (journal/site-removal.md).
"""

import functools
import re
from collections.abc import Mapping
from typing import Annotated

import msgspec

from egressgate.errors import RefusedError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.revocation import encode_annotation, parse_annotation

_PREFIX = "egressgate/site-removal/v1/"
_NAME_PATTERN = re.compile(_PREFIX + r"([0-9a-f]{32})/after-version-([0-9]{1,18})(/erase)?")
_START_PATTERN = re.compile(_PREFIX + r"([0-9a-f]{32})/declined-from-([0-9a-f]{32})")
_GENERATION_FACTOR = 2**64

_MaskedStart = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{32}$")]


class SiteRemoval(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    last_version: int  # The last model version that the site may pull.
    erases_payloads: bool = False
    masked_starts: frozenset[_MaskedStart] = frozenset()  # See `find_declined_start`.

    def find_declined_start(self, origin: str) -> tuple[int, int] | None:
        """Return the generation and index from which a shard may decline payloads. Earlier ones stay."""
        starts = (
            divmod(int(each, 16) ^ _compute_mask(origin), _GENERATION_FACTOR) for each in self.masked_starts
        )
        return max(starts, default=None)

    def raise_declined_start(self, origin: str, start: tuple[int, int]) -> "SiteRemoval":
        start = max(start, self.find_declined_start(origin) or start)
        return msgspec.structs.replace(self, masked_starts=self.masked_starts | {_mask_start(origin, start)})

    def encode_annotations(self, origin: str) -> tuple[str, ...]:
        prefix = f"{_PREFIX}{compute_origin_digest(origin)}"
        names = [f"{prefix}/after-version-{self.last_version}" + "/erase" * self.erases_payloads]
        if (start := self.find_declined_start(origin)) is not None:
            names.append(f"{prefix}/declined-from-{_mask_start(origin, start)}")
        return tuple(map(encode_annotation, names))

    def describe_pulls(self) -> str:
        return f"no model version after {self.last_version}" if self.last_version else "no model version"

    def check_pull(self, site: str, version: int) -> None:
        if version > self.last_version:
            raise RefusedError(f"the vendor has removed {site}, which may pull {self.describe_pulls()}")

    def merge_removal(self, other: "SiteRemoval | None") -> "SiteRemoval":
        """Return the lower `last_version`, any erasure, and the later declined start."""
        other = other or self
        return SiteRemoval(
            min(self.last_version, other.last_version),
            self.erases_payloads or other.erases_payloads,
            self.masked_starts | other.masked_starts,
        )


def compute_origin_digest(origin: str) -> str:
    return compute_digest(f"{_PREFIX}{origin}".encode())[:32]


def _compute_mask(origin: str) -> int:
    return int(compute_digest(f"{_PREFIX}declined-from/{origin}".encode())[:32], 16)


def _mask_start(origin: str, start: tuple[int, int]) -> str:
    generation, index = start
    return f"{(generation * _GENERATION_FACTOR + index) ^ _compute_mask(origin):032x}"


@functools.lru_cache(maxsize=8)
def map_removals(model_roster_notes: RosterNotes) -> Mapping[str, SiteRemoval]:
    """Return the removals by origin digest. A link that omits one does not undo it."""
    removals: dict[str, SiteRemoval] = {}
    for roster in verify_chain(model_roster_notes).rosters:
        for key in roster.auditor_keys:
            if match := _NAME_PATTERN.fullmatch(name := parse_annotation(key) or ""):
                removal = SiteRemoval(int(match[2]), bool(match[3]))
            elif (match := _START_PATTERN.fullmatch(name)) and match[1] in removals:
                removal = msgspec.structs.replace(removals[match[1]], masked_starts=frozenset([match[2]]))
            else:
                continue
            removals[match[1]] = removal.merge_removal(removals.get(match[1]))
    return removals


def find_removal(model_chain: RosterChain | None, origin: str) -> SiteRemoval | None:
    """`origin` is the site's `Enrolment.origin`."""
    removals = map_removals(model_chain.notes) if model_chain else None
    return removals.get(compute_origin_digest(origin)) if removals else None
