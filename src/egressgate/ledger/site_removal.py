"""The vendor's removals of sites, as annotations of the model log's roster chain.

Every site reads that chain, so a removal names its site only by a digest of the origin, which has a random
suffix (journal/site-removal.md).
"""

import functools
import re
from collections.abc import Mapping

import msgspec

from egressgate.errors import RefusedError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.revocation import encode_annotation, parse_annotation

_PREFIX = "egressgate/site-removal/v1/"
_NAME_PATTERN = re.compile(_PREFIX + r"([0-9a-f]{32})/after-version-([0-9]{1,18})(/erase)?")


class SiteRemoval(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    last_version: int  # The last model version that the site may pull.
    erases_payloads: bool = False

    def encode_annotation(self, origin: str) -> str:
        name = f"{_PREFIX}{compute_origin_digest(origin)}/after-version-{self.last_version}"
        return encode_annotation(name + "/erase" * self.erases_payloads)

    def describe_pulls(self) -> str:
        return f"no model version after {self.last_version}" if self.last_version else "no model version"

    def check_pull(self, site: str, version: int) -> None:
        if version > self.last_version:
            raise RefusedError(f"the vendor has removed {site}, which may pull {self.describe_pulls()}")

    def merge_removal(self, other: "SiteRemoval | None") -> "SiteRemoval":
        """Return the stricter value of each field."""
        other = other or self
        return SiteRemoval(
            min(self.last_version, other.last_version), self.erases_payloads or other.erases_payloads
        )


def compute_origin_digest(origin: str) -> str:
    return compute_digest(f"{_PREFIX}{origin}".encode())[:32]


@functools.lru_cache(maxsize=8)
def map_removals(model_roster_notes: RosterNotes) -> Mapping[str, SiteRemoval]:
    """Return the removals by origin digest. A link that omits one does not undo it."""
    removals: dict[str, SiteRemoval] = {}
    for roster in verify_chain(model_roster_notes).rosters:
        for key in roster.auditor_keys:
            if match := _NAME_PATTERN.fullmatch(parse_annotation(key) or ""):
                removal = SiteRemoval(int(match[2]), bool(match[3]))
                removals[match[1]] = removal.merge_removal(removals.get(match[1]))
    return removals


def find_removal(model_chain: RosterChain | None, origin: str) -> SiteRemoval | None:
    """`origin` is the site's `Enrolment.origin`."""
    removals = map_removals(model_chain.notes) if model_chain else None
    return removals.get(compute_origin_digest(origin)) if removals else None
