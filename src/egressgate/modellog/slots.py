"""Hands out slots, so that a vendor's directory that was restored from a backup cannot assign one twice."""

import msgspec

from egressgate.api.vendor import SlotReservation
from egressgate.errors import InputError
from egressgate.lineage.model_ledger import MAX_SLOT_COUNT, ModelLedger
from egressgate.signedlog.log import SignedLog

_LAST_RESERVATION_SETTING = "last-slot/1"


async def reserve_slot(log: SignedLog[ModelLedger], request: SlotReservation) -> SlotReservation:
    """Reserve the lowest slot from `request.slot` on that is above every earlier reservation."""
    await log.confirm_leadership()
    if (value := log.store.settings.get(_LAST_RESERVATION_SETTING)) is not None:
        previous = msgspec.msgpack.decode(value, type=SlotReservation)
        if previous.slot < MAX_SLOT_COUNT:  # Release 0.3.0 stored any slot.
            if previous.origin == request.origin:
                return previous
            request = SlotReservation(origin=request.origin, slot=max(request.slot, previous.slot + 1))
    if request.slot >= MAX_SLOT_COUNT:
        raise InputError(f"cannot reserve slot {request.slot}: the last slot is {MAX_SLOT_COUNT - 1}")
    # The record names `value`, so of two concurrent reservations one is rejected, and its client retries.
    await log.commit_setting(_LAST_RESERVATION_SETTING, msgspec.msgpack.encode(request))
    return request
