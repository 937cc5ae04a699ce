"""The accumulator's endpoints, all for the role `trainer`. Each takes and returns one MessagePack message.

The units of one table and window form a *sum*, whose ID changes whenever the accumulator loads it again. A
request with an outdated ID gets status 410. Its client then opens the sum again with the records of the units
that it was told count, and so learns which of those were lost.
"""

import datetime
from typing import Annotated, NamedTuple

import msgspec

from egressgate.releaser.parts.summed_format import ROW_ID_SIZE_BYTES
from egressgate.releaser.parts.tensor_format import CellLayout
from egressgate.releaser.stores.marker import TableSchema

OPEN_PATH, FIND_UNITS_PATH = "/v1/open-sum", "/v1/find-units"
ADD_ROW_PATH, FLUSH_PATH = "/v1/add-row", "/v1/flush"
# The size of the message. The rest of the body is the data of a row's cells.
MESSAGE_SIZE_HEADER = "egressgate-message-bytes"
MAX_MESSAGE_SIZE_BYTES = 32 * 2**20
MAX_REQUEST_UNIT_COUNT = 50_000


class OutdatedSumError(Exception):
    """The sum with the request's ID was discarded. It never reaches a trainer's code."""


class OpenRequest(msgspec.Struct, frozen=True, kw_only=True):
    window: datetime.date
    table: str
    unit_records: Annotated[list[bytes], msgspec.Meta(max_length=MAX_REQUEST_UNIT_COUNT)]


class OpenReply(msgspec.Struct, frozen=True, kw_only=True):
    sum_id: str
    is_sealed: bool
    schema: TableSchema
    vector_columns: frozenset[str]  # Normalized. The cells of other columns are not sent.
    lost_records: list[bytes]


class SumRequest(msgspec.Struct, frozen=True, kw_only=True):
    sum_id: str


class FindUnitsRequest(SumRequest, frozen=True, kw_only=True):
    lines: Annotated[
        list[bytes], msgspec.Meta(min_length=1, max_length=MAX_REQUEST_UNIT_COUNT)
    ]  # Each is {"unit": CELL}.


class AddRowRequest(SumRequest, frozen=True, kw_only=True):
    # The client draws it, and so recognizes its own row in the reply to a repeated request.
    row_id: Annotated[bytes, msgspec.Meta(min_length=ROW_ID_SIZE_BYTES, max_length=ROW_ID_SIZE_BYTES)]
    line: bytes  # The row as in JSON Lines, with null for each of `cells`.
    cells: list[CellLayout]
    omitted_tensors: dict[str, frozenset[str]]  # By normalized column.


class UnitStatus(NamedTuple):
    # Unlike the hash in a record, it is independent of the window, which a change of cadence can replace.
    unit_id: bytes
    record: bytes | None  # None unless the unit counts.


class UnitsReply(msgspec.Struct, frozen=True, kw_only=True):
    units: list[UnitStatus]
