"""How a pass reads its outcome files. This module imports no reader, so configuration can use it."""

from dataclasses import dataclass
from os import PathLike
from typing import Literal, get_args

from egressgate.errors import InputError

UnitMatching = Literal["exact", "normalized"]
FieldQuoting = Literal["rfc4180", "backslash", "escaped", "none"]
DecimalMark = Literal[".", ","]

DEFAULT_MEMORY_LIMIT_MIB, MIN_MEMORY_LIMIT_MIB = 1024, 512


@dataclass(frozen=True, kw_only=True)
class ReadOptions:
    """`is_unattended` selects what follows from a `causes.Cause`: a warning if true, else an InputError.

    Without `unit_matching`, unit labels such as C-17 and c-17, or 1.1 and 1.10, are ambiguous.
    `field_quoting` and `decimal_mark` are the dialect of delimited files. With `unit_register`, a table that
    lists the site's units, the rows of any other unit are skipped.
    """

    is_unattended: bool = False
    unit_matching: UnitMatching | None = None
    field_quoting: FieldQuoting | None = None
    decimal_mark: DecimalMark | None = None
    unit_register: str | PathLike[str] | None = None
    memory_limit_mib: int = DEFAULT_MEMORY_LIMIT_MIB

    def __post_init__(self) -> None:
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
