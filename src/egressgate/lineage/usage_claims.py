"""The facts about sites that a version adds to its cursors. No later version can change them."""

from collections.abc import Sequence

import msgspec

from egressgate.ledger.canonical import Count, Digest, Name, compute_digest, encode_canonical
from egressgate.ledger.roster import Enrolment
from egressgate.ledger.statement import Statement
from egressgate.lineage.version_payload import SiteUsage


class ClaimedHead(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    generation: Count
    size: Count
    root: Digest


class UsageClaim(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The vendor enrolled `site` with `origin` in `slot`, and that site's log has `heads`."""

    slot: Count
    site: Name
    origin: str
    heads: tuple[ClaimedHead, ...] = ()

    def matches_enrolment(self, enrolment: Enrolment) -> bool:
        return (self.slot, self.site, self.origin) == (enrolment.slot, enrolment.site, enrolment.origin)

    def compute_digest(self) -> str:
        return compute_digest(encode_canonical(self))


class UsageConfirmation(Statement, frozen=True, kw_only=True):
    """A shard's statement that a majority of its replicas holds mirrors that prove these claims."""

    kind = "usage-confirmation"

    enrolment: str  # A vendor-signed `Enrolment` whose mirror is the signer.
    claim_digests: tuple[Digest, ...]


def list_claims(sites: Sequence[SiteUsage], previous_sites: Sequence[SiteUsage]) -> list[UsageClaim]:
    """Return a claim for each record with a new slot or name, a longer range or another generation."""
    cursors = {(usage.slot, usage.site, usage.origin): usage for usage in previous_sites}
    claims = []
    for usage in sites:
        cursor = cursors.get((usage.slot, usage.site, usage.origin))
        heads = tuple(
            ClaimedHead(generation, item.end, item.root)
            for generation, item in enumerate(usage.ranges)
            if item.start < item.end
            # Even if its range is empty, merges defer the site until its mirror has the last generation.
            or (len(cursor.ranges) if cursor else 0) <= generation == len(usage.ranges) - 1
        )
        if heads or cursor is None:
            claims.append(UsageClaim(usage.slot, usage.site, usage.origin, heads))
    return claims
