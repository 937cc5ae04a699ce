"""Keeps an older auditor from storing a violation for a journalled request that it does not know."""

import hashlib

import msgspec

from egressgate.api.erasure import ADD_ERASURE_PROOF
from egressgate.api.gate import JournalReply, SendRecord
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
    if HEARTBEATS_HEADER not in request.headers or not ledger.size:
        return
    if (version := request.headers.get(JOURNAL_VERSION_HEADER)) in (None, "2"):
        for record in page.records:
            if record.url.endswith(ADD_ERASURE_PROOF.path):
                raise _build_upgrade_error(record, "0.6.0")
    if version is not None:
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
            raise _build_upgrade_error(record, "0.5.0")


def _build_upgrade_error(record: SendRecord, version: str) -> UpgradeNeededError:
    return UpgradeNeededError(
        f"upgrade needed: journal record {record.sequence} needs an auditor of version {version} or later"
    )
