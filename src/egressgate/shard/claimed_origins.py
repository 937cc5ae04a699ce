"""Lets a site's first link replace the links with which a former vendor key has claimed the site's origin."""

from collections.abc import Callable

from egressgate.ledger.roster import Enrolment
from egressgate.shard.store import ShardStore


def is_claim_replaceable(store: ShardStore, key: str, is_enrolled: Callable[[Enrolment], bool]) -> bool:
    """Return whether all that `store` has of `key` is a chain whose enrolment the vendor does not admit.

    No record removes a mirror's evidence or erasure facts, and the site would inherit both.
    """
    snapshot = store.get_snapshot(key)
    return (
        snapshot.advance_chain is not None
        and not snapshot.mirrors
        and not store.erasures.is_known(key)
        and not is_enrolled(snapshot.advance_chain.enrolment)
    )
