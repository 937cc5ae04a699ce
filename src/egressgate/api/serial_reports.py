"""A client tells its log which replacements it has stored.

The certificates of several replaced replicas can pose as a majority to a client that has stored none of those
replacements. That client cannot detect it, so `roster replace-replica` reads these reports, and does not
succeed while such a majority exists.
"""

from collections.abc import Sequence
from typing import Annotated

import msgspec

from egressgate.api.log import Message
from egressgate.ledger.canonical import Count
from egressgate.ledger.roster import Roster
from egressgate.transport.config import GROUP_SIZES
from egressgate.transport.rpc import Endpoint


class StoredSerials(Message, frozen=True, kw_only=True):
    # By member ID. A member that is not listed has serial 0.
    minimum_serials: Annotated[tuple[Count, ...], msgspec.Meta(max_length=max(GROUP_SIZES))] = ()


# Roles releaser and owner on a gate, and operator on the model log. The reply is the highest serials that any
# client has reported, so an empty report only reads them.
REPORT_SERIALS = Endpoint("/v1/report-serials", StoredSerials, StoredSerials)


def list_unreported_members(roster: Roster, reported_serials: Sequence[int]) -> list[int]:
    """Return the IDs of the members for which a client may still accept a revoked certificate."""
    serials = dict(enumerate(reported_serials))
    return [index for index, replica in enumerate(roster.replicas) if replica.serial > serials.get(index, 0)]
