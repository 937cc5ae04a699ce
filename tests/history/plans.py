"""Plans and payloads, as docs/protocol.md defines them."""

import datetime
import math
import struct
from typing import Literal

import msgspec

BLOCK_VALUE_COUNT = 256
INTEGER_FORMATS = {"int8": "b", "int16": "h", "int64": "q"}


class PlanQuery(msgspec.Struct):
    name: str
    clip_norm: float
    column: str | None = None
    where: dict[str, list[str | int | bool]] = {}
    categories: list[str | int | bool] | None = None
    dimension: int | None = None
    tensors: dict[str, list[int]] | None = None
    table: str | None = None
    encoding: Literal["int8", "int16", "int64"] = "int64"
    cadence: Literal["day", "week"] = "day"

    @property
    def value_count(self) -> int:
        if self.tensors:
            return sum(map(math.prod, self.tensors.values()))
        return self.dimension or len(self.categories or [None])

    @property
    def payload_size_bytes(self) -> int:
        exponent_count = 0 if self.encoding == "int64" else math.ceil(self.value_count / BLOCK_VALUE_COUNT)
        return exponent_count + struct.calcsize(f"<{self.value_count}{INTEGER_FORMATS[self.encoding]}")

    def decode_payload(self, payload: bytes) -> list[int]:
        """Return the grid values, or none if `payload` has another size than the plan fixes."""
        code = INTEGER_FORMATS[self.encoding]
        if len(payload) != self.payload_size_bytes:
            return []
        if self.encoding == "int64":
            return [value for (value,) in struct.iter_unpack(f"<{code}", payload)]
        block_size_bytes = 1 + BLOCK_VALUE_COUNT * struct.calcsize(code)
        return [
            value << payload[start]
            for start in range(0, len(payload), block_size_bytes)
            for (value,) in struct.iter_unpack(f"<{code}", payload[start + 1 : start + block_size_bytes])
        ]

    def check_windows(self, first_window: datetime.date | None, window: datetime.date) -> None:
        if self.cadence == "week" and window.isoweekday() != 7:
            raise ValueError(f"the window {window} of the weekly query {self.name} is not a Sunday")
        expected = window - datetime.timedelta(days=6) if self.cadence == "week" else None
        if first_window != expected:
            raise ValueError(f"{self.name} has first_window {first_window} for {window}, expected {expected}")


class Plan(msgspec.Struct):
    queries: list[PlanQuery]
    version: Literal[1, 2, 3] = 1
    privacy_unit: str = ""

    def check_sizes(self) -> None:
        value_count = sum(query.value_count for query in self.queries)
        tensor_count = sum(len(query.tensors or ()) for query in self.queries)
        size_bytes = sum(query.payload_size_bytes for query in self.queries)
        subject = f"a plan of {value_count} values, {tensor_count} tensors and {size_bytes} payload bytes"
        if value_count > 134_217_728 or tensor_count > 4096 or size_bytes > 167_772_160:
            raise ValueError(f"{subject} exceeds a limit")
        if (value_count > 16_777_216 or tensor_count > 2048) != (self.version == 3):
            raise ValueError(f"{subject} has version {self.version}")


def decode_plan(payload: bytes, log_format: int) -> Plan:
    plan = msgspec.json.decode(payload, type=Plan)
    if plan.version > 1 and log_format <= plan.version:
        raise ValueError(
            f"a plan of version {plan.version} precedes the activation of format {plan.version + 1}"
        )
    plan.check_sizes()
    for query in plan.queries:
        fields = (query.tensors, query.table, query.encoding, query.cadence)
        if plan.version == 1 and fields != (None, None, "int64", "day"):
            raise ValueError(f"query {query.name} has a field that plans of version 1 lack")
    return plan
