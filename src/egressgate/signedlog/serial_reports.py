"""Keeps the highest replica serials that clients have reported, as a replicated setting."""

from itertools import zip_longest
from typing import Any

import msgspec

from egressgate.api.serial_reports import StoredSerials
from egressgate.signedlog.log import SignedLog

_SERIALS_SETTING = "reported-serials/1"


async def record_serials(log: SignedLog[Any], report: StoredSerials) -> StoredSerials:
    """Merge `report` into the setting, and return the result."""
    await log.confirm_leadership()
    value = log.store.settings.get(_SERIALS_SETTING)
    previous_serials = msgspec.msgpack.decode(value, type=tuple[int, ...]) if value else ()
    # A serial beyond the roster's would count for a replacement that has not happened yet.
    serials = map(
        min, report.minimum_serials, (each.serial for each in log.store.state.chain.roster.replicas)
    )
    highest_serials = tuple(map(max, zip_longest(previous_serials, serials, fillvalue=0)))
    if sum(highest_serials) > sum(previous_serials):
        await log.commit_setting(_SERIALS_SETTING, msgspec.msgpack.encode(highest_serials))
    return StoredSerials(minimum_serials=highest_serials)
