"""Hands out slots, so that a vendor's directory that was restored from a backup cannot assign one twice."""

import msgspec

from egressgate.api.vendor import SlotReservation
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.signedlog.log import SignedLog

_LAST_RESERVATION_SETTING = "last-slot/1"


async def reserve_slot(log: SignedLog[ModelLedger], request: SlotReservation) -> SlotReservation:
    """Reserve the lowest slot from `request.slot` on that is above every earlier reservation."""
    await log.confirm_leadership()
    if (value := log.store.settings.get(_LAST_RESERVATION_SETTING)) is not None:
        previous = msgspec.msgpack.decode(value, type=SlotReservation)
        if previous.origin == request.origin:
            return previous
        request = SlotReservation(origin=request.origin, slot=max(request.slot, previous.slot + 1))
    # The record names `value`, so of two concurrent reservations one is rejected, and its client retries.
    await log.commit_setting(_LAST_RESERVATION_SETTING, msgspec.msgpack.encode(request))
    return request
