"""How a pass reads its outcome files. This module imports no reader, so configuration can use it."""

from dataclasses import dataclass, replace
from os import PathLike
from typing import Literal, NamedTuple, get_args

from egressgate.errors import InputError
from egressgate.privacy.plan import Plan

UnitMatching = Literal["exact", "normalized"]
UnitType = Literal["string", "integer", "uuid"]  # In the order of native/unit_text.h.
FieldQuoting = Literal["rfc4180", "backslash", "escaped", "none"]
DecimalMark = Literal[".", ","]

DEFAULT_MEMORY_LIMIT_MIB, MIN_MEMORY_LIMIT_MIB = 1024, 512
# A wide plan's default limit has this much for reading, and then holds the totals, a row and a unit's sums.
_READING_SIZE_MIB, _BYTES_PER_PLAN_VALUE = 768, 24


class SummedTables(NamedTuple):
    """The tables whose totals come from a site's accumulator, and the verifier key of its summed parts."""

    site: str
    names: tuple[str, ...]
    accumulator_key: str


@dataclass(frozen=True, kw_only=True)
class ReadOptions:
    """`is_unattended` selects what follows from a `causes.Cause`: a warning if true, else an InputError.

    Without `unit_matching`, unit labels such as C-17 and c-17, or 1.1 and 1.10, are ambiguous.
    `field_quoting` and `decimal_mark` are the dialect of delimited files. With `unit_register`, a table that
    lists the site's units, the rows of any other unit are skipped. So is a row whose unit does not parse as
    `unit_type`, or does not wholly match the RE2 `unit_pattern`.
    With `row_id_column`, a repeated row counts once. With `has_distinct_rows`, no unit can make two files
    equal, so those are an InputError in any pass. With `has_valid_rows`, so is an ambiguous row.
    With `has_ambiguous_rows`, a vector type may be inferred from one, so an unattended pass compares none.
    With `streams_summed_totals`, the blocks of a local summed part are read and verified only when used.
    """

    is_unattended: bool = False
    has_distinct_rows: bool = False
    has_valid_rows: bool = False
    has_ambiguous_rows: bool = False
    row_id_column: str | None = None
    unit_type: UnitType = "string"
    unit_pattern: str | None = None
    unit_matching: UnitMatching | None = None
    field_quoting: FieldQuoting | None = None
    decimal_mark: DecimalMark | None = None
    unit_register: str | PathLike[str] | None = None
    memory_limit_mib: int = DEFAULT_MEMORY_LIMIT_MIB
    has_default_memory_limit: bool = False
    summed_tables: SummedTables | None = None
    streams_summed_totals: bool = False

    def fit_memory_limit(self, plan: Plan) -> "ReadOptions":
        """Return options in which a default `memory_limit_mib` has grown to hold the totals of `plan`."""
        if not self.has_default_memory_limit:
            return self
        size_mib = _BYTES_PER_PLAN_VALUE * sum(query.size for query in plan.queries) // 2**20
        limit_mib = max(self.memory_limit_mib, _READING_SIZE_MIB + size_mib)
        return replace(self, memory_limit_mib=limit_mib, has_default_memory_limit=False)

    @property
    def summed_table_names(self) -> tuple[str, ...]:
        return self.summed_tables.names if self.summed_tables else ()

    def is_summed(self, table: str | None) -> bool:
        return table in self.summed_table_names

    def __post_init__(self) -> None:
        if self.row_id_column is not None and not (
            isinstance(self.row_id_column, str) and self.row_id_column.strip()
        ):
            raise InputError(f"row_id_column must be the name of a column, not {self.row_id_column!r}")
        if self.unit_type not in get_args(UnitType):
            raise InputError(f'unit_type must be "string", "integer" or "uuid", not {self.unit_type!r}')
        if self.unit_pattern is not None:
            from egressgate.releaser.unit_pattern import check_unit_pattern  # It imports pyarrow.

            check_unit_pattern(self.unit_pattern)
        if self.unit_matching not in (None, *get_args(UnitMatching)):
            raise InputError(f'unit_matching must be "exact" or "normalized", not {self.unit_matching!r}')
        if self.field_quoting not in (None, *get_args(FieldQuoting)):
            raise InputError(
                'field_quoting must be "rfc4180", "backslash", "escaped" or "none", '
                f"not {self.field_quoting!r}"
            )
        if self.decimal_mark not in (None, *get_args(DecimalMark)):
            raise InputError(f'decimal_mark must be "." or ",", not {self.decimal_mark!r}')
        if self.memory_limit_mib < MIN_MEMORY_LIMIT_MIB:
            raise InputError(
                f"memory_limit_mib must be at least {MIN_MEMORY_LIMIT_MIB}, not {self.memory_limit_mib}"
            )


DEFAULT_READ_OPTIONS = ReadOptions()
