"""What a replay record states about the reading of one table. docs/protocol.md specifies it."""

from collections.abc import Mapping

import msgspec

from egressgate.errors import InputError
from egressgate.privacy.replay_record import MAX_READING_BYTES
from egressgate.releaser.options import DecimalMark, FieldQuoting, ReadOptions, UnitMatching, UnitType

# Increase it with any change that gives other totals for the same files, settings and plan.
KERNEL_VERSION = 1


class ReadingSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The fields of `ReadOptions` on which totals depend."""

    is_unattended: bool = False
    row_id_column: str | None = None
    unit_type: UnitType = "string"
    unit_pattern: str | None = None
    unit_matching: UnitMatching | None = None
    field_quoting: FieldQuoting | None = None
    decimal_mark: DecimalMark | None = None

    @classmethod
    def from_options(cls, options: ReadOptions) -> "ReadingSettings":
        return cls(**{name: getattr(options, name) for name in cls.__struct_fields__})


class TableReading(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    kernel_version: int
    settings: ReadingSettings
    # None if no marker stated their digests, and the releaser did not know that replay is enabled.
    files_sha256: str | None
    has_register: bool
    register_sha256: str | None  # None without a register, and for a summed table.
    accumulator_key: str | None  # None unless the table is summed.


def encode_readings(readings: Mapping[str, TableReading], is_replay_enabled: bool) -> dict[str, bytes]:
    """Settings that are too long for a record stop a release only if replay is enabled."""
    encoded = {table: msgspec.json.encode(reading) for table, reading in readings.items()}
    if all(len(data) <= MAX_READING_BYTES for data in encoded.values()):
        return encoded
    if is_replay_enabled:
        raise InputError(
            f"unit_pattern and row_id_column exceed the {MAX_READING_BYTES} bytes of a replay record; "
            "shorten them, or list the units in a unit_register"
        )
    return {}
