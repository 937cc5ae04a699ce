"""Hands out slots, so that a vendor's directory that was restored from a backup cannot assign one twice."""

import msgspec

from egressgate.api.log import Empty
from egressgate.api.vendor import AssignedSlots, SlotReservation
from egressgate.errors import InputError
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.lineage.version_payload import MAX_SLOT_COUNT
from egressgate.modellog.operator_settings import list_setting_names
from egressgate.signedlog.log import SignedLog

_LAST_RESERVATION_SETTING = "last-slot/1"
_MAX_REVOKED_SLOT_GAP = 256  # A reservation by a revoked certificate skips at most this many slots.


async def reserve_slot(log: SignedLog[ModelLedger], request: SlotReservation) -> SlotReservation:
    """Reserve the lowest slot from `request.slot` on that is above every earlier reservation."""
    await log.confirm_leadership()
    if (previous := _read_last_reservation(log, request.slot)) is not None:
        if previous.origin == request.origin:
            return previous
        request = SlotReservation(origin=request.origin, slot=max(request.slot, previous.slot + 1))
    await _commit_reservation(log, request)
    return request


async def record_slots(log: SignedLog[ModelLedger], request: AssignedSlots) -> Empty:
    """Reserve the slots of sites that were enrolled before the log ran, or before it lost its disks."""
    await log.confirm_leadership()
    previous = _read_last_reservation(log, request.next_slot)
    if request.next_slot > (previous.slot + 1 if previous else 0):
        await _commit_reservation(log, SlotReservation(origin="", slot=request.next_slot - 1))
    return Empty()


def _read_last_reservation(log: SignedLog[ModelLedger], next_slot: int) -> SlotReservation | None:
    """`next_slot` is the lowest that the operator knows to be free."""
    end_slot = MAX_SLOT_COUNT  # Release 0.3.0 stored any slot.
    for value in map(log.store.settings.get, list_setting_names(log, _LAST_RESERVATION_SETTING)):
        if value and (reservation := msgspec.msgpack.decode(value, type=SlotReservation)).slot < end_slot:
            return reservation
        end_slot = min(end_slot, next_slot + _MAX_REVOKED_SLOT_GAP)
    return None


async def _commit_reservation(log: SignedLog[ModelLedger], request: SlotReservation) -> None:
    if request.slot >= MAX_SLOT_COUNT:
        raise InputError(f"cannot reserve slot {request.slot}: the last slot is {MAX_SLOT_COUNT - 1}")
    # The record names the previous value, so one of two concurrent reservations is rejected and retried.
    name = list_setting_names(log, _LAST_RESERVATION_SETTING)[0]
    await log.commit_setting(name, msgspec.msgpack.encode(request))
