"""Keeps from an older releaser the outcomes that it would reject as malformed.

One of 0.4.0 gets a clear error in place of an entry with a file.
"""

from msgspec.structs import replace

from egressgate import limits
from egressgate.api.gate import ReleaseReply, ReleaseRequest
from egressgate.api.policy_version import ERASED_PAYLOADS_HEADER, PAYLOAD_FILES_HEADER
from egressgate.errors import UpgradeNeededError
from egressgate.gate.sequencer import stores_payload_files
from egressgate.ledger.log_state import Leaf, is_payload_omitted
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.transport.heartbeats import HEARTBEATS_HEADER
from egressgate.transport.interfaces import Request

_MESSAGE = "upgrade needed: the payload of {} is a file, which needs a releaser of version 0.5.0 or later"


def check_requested_files(ledger: SiteLedger, message: ReleaseRequest, request: Request) -> None:
    """Call it before the charge. In such a releaser's plans, totals have their payloads' size."""
    for query, totals in message.totals.items() if _rejects_files(request) else ():
        if len(totals) > limits.MAX_INLINE_PAYLOAD_BYTES and stores_payload_files(ledger):
            raise UpgradeNeededError(f"{_MESSAGE.format(query)}. Nothing was charged")


def check_returned_files(reply: ReleaseReply, request: Request) -> None:
    """A repeat needs no totals, and its original may be from another releaser."""
    for outcome in reply.outcomes if _rejects_files(request) else ():
        if outcome.entry and not outcome.payload:
            raise UpgradeNeededError(_MESSAGE.format(outcome.query))


def convert_erased_outcomes(reply: ReleaseReply, request: Request) -> ReleaseReply:
    """A releaser of 0.5.0 knows no `unconfirmed`, and accepts an omitted payload only as `lost`."""
    if ERASED_PAYLOADS_HEADER in request.headers or HEARTBEATS_HEADER not in request.headers:
        return reply
    outcomes = [
        replace(each, status="lost", reason=each.reason or "it was delivered, and its payload is erased")
        if each.status == "unconfirmed"
        or (each.entry and not each.payload and is_payload_omitted(Leaf(each.entry)))
        else each
        for each in reply.outcomes
    ]
    return replace(reply, outcomes=outcomes)


def _rejects_files(request: Request) -> bool:
    """Only egressgate's own clients ask for heartbeats."""
    return PAYLOAD_FILES_HEADER not in request.headers and HEARTBEATS_HEADER in request.headers
