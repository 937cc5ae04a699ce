"""Releases as a merge reads them: rehashed from a site's cursor, and grouped by query definition."""

import datetime
import hashlib
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal

import msgspec

from egressgate.errors import VerificationError
from egressgate.ledger.commands import Withdraw
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.lineage.usage import find_withdrawal
from egressgate.privacy.plan import Plan, Query
from egressgate.tlog.merkle import Frontier


class Release(msgspec.Struct, kw_only=True, eq=False, gc=False, tag_field="type", tag="release"):
    """The fields of a `ReleaseEntry` that a merge needs, then the leaf's position and payload.

    An entry decodes straight into it, with none of the ledger's checks: the shard ran them before it stored
    the entry, and the root shows that these are the same bytes.
    """

    format: Literal[1] = 1
    window: datetime.date
    query: str
    plan_sha256: str
    grid_sigma: int
    base_version: int | None = None
    payload_sha256: str | None = None
    slot: int = 0
    generation: int = 0
    index: int = 0
    payload: bytes = b""


_decode_release = msgspec.json.Decoder(Release).decode


@dataclass(slots=True)
class SiteReleases:
    """The verified contents of one site's ranges."""

    frontiers: list[Frontier]  # At the end of each generation's range.
    releases: list[Release] = field(default_factory=list)
    withdrawn: set[Release] = field(default_factory=set)
    withdrawals: list[Withdraw] = field(default_factory=list)

    def add_withdrawal(self, withdrawal: Withdraw) -> None:
        self.withdrawals.append(withdrawal)
        self.withdrawn.update(
            item for item in self.releases if withdrawal.matches_release(item.window, item.query)
        )


@dataclass(slots=True)
class Definition:
    """The releases that compute the same thing, whatever each site's plan calls it."""

    digest: str
    plan: Plan  # Of the first release.
    query: Query
    releases: list[Release] = field(default_factory=list)  # By slot, generation and index.

    @property
    def denominator(self) -> Query | None:
        return self.plan.get_query(self.query.denominator) if self.query.denominator else None

    @property
    def site_count(self) -> int:
        return len({release.slot for release in self.releases})


def read_site_releases(
    slot: int, cursors: Sequence[Frontier], leaves: Sequence[Sequence[Leaf]], roots: Sequence[bytes]
) -> SiteReleases:
    """Check that each generation's `leaves` lead from its cursor to its root, and return their releases."""
    result = SiteReleases([cursor.copy() for cursor in cursors])
    for generation, frontier in enumerate(result.frontiers):
        start = frontier.size
        frontier.extend_entries([leaf.entry for leaf in leaves[generation]])
        if frontier.compute_root() != roots[generation]:
            raise VerificationError("usage-root", f"leaves {start} to {frontier.size} do not match the root")
        for index, leaf in enumerate(leaves[generation], start):
            try:
                release = _decode_release(leaf.entry)
            except msgspec.DecodeError:
                if (withdrawal := find_withdrawal(SiteLedger.decode_entry(leaf.entry))) is not None:
                    result.add_withdrawal(withdrawal)
                continue
            if hashlib.sha256(leaf.payload).hexdigest() != release.payload_sha256:
                raise VerificationError("payload-digest", f"the payload of entry {index} does not match it")
            release.slot, release.generation, release.index = slot, generation, index
            release.payload = leaf.payload
            result.releases.append(release)
    return result


def group_by_definition(releases: Iterable[Release], plans: Mapping[str, Plan]) -> dict[str, Definition]:
    """Return the definitions by digest. `plans` holds, by digest, every plan that a release names."""
    definitions: dict[str, Definition] = {}
    for release in releases:
        plan = plans[release.plan_sha256]
        digest = plan.definition_digests[release.query]
        if (definition := definitions.get(digest)) is None:
            definition = definitions[digest] = Definition(digest, plan, plan.get_query(release.query))
        definition.releases.append(release)
    return definitions
