"""Keeps an auditor of 0.4.0 from storing a violation for a journalled request that it does not know."""

import hashlib

import msgspec

from egressgate.api.gate import JournalReply
from egressgate.api.log import JOURNAL_VERSION_HEADER
from egressgate.api.rosters import ADD_ROSTER, MAX_SUFFIX_LINK_COUNT
from egressgate.api.witness import READ_KNOWN_CHECKPOINTS, LogQuery
from egressgate.errors import UpgradeNeededError
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.transport.heartbeats import HEARTBEATS_HEADER
from egressgate.transport.interfaces import Request


def require_known_records(ledger: SiteLedger, page: JournalReply, request: Request) -> None:
    """Raise if such an auditor would misjudge `page`. Only egressgate's own clients ask for heartbeats."""
    if (
        JOURNAL_VERSION_HEADER in request.headers
        or HEARTBEATS_HEADER not in request.headers
        or not ledger.size
    ):
        return
    # A request under this epoch or a later one can have a `roster_base`.
    min_epoch = 0 if ledger.supports_feature(LogFeature.ROSTER_DIGESTS) else MAX_SUFFIX_LINK_COUNT
    chain = ledger.chain
    shard_urls = {url.rstrip("/") for mirror in chain.list_mirrors() for url in mirror.urls}
    urls = {url + endpoint.path for url in shard_urls for endpoint in (ADD_ROSTER, READ_KNOWN_CHECKPOINTS)}
    queries = {LogQuery(origin=roster.origin, lists_trees=True) for roster in chain.rosters}
    digests = {hashlib.sha256(msgspec.msgpack.encode(query)).digest() for query in queries}
    for record in page.records:
        if record.url in urls or record.sha256 in digests or (record.epoch or 0) >= min_epoch:
            raise UpgradeNeededError(
                f"upgrade needed: journal record {record.sequence} needs an auditor of version 0.5.0 or later"
            )
