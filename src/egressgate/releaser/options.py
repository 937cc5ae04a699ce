"""How a pass reads its outcome files. This module imports no reader, so configuration can use it."""

from dataclasses import dataclass
from typing import Literal, get_args

from egressgate.errors import InputError

UnitMatching = Literal["exact", "normalized"]


@dataclass(frozen=True, kw_only=True)
class ReadOptions:
    """`is_unattended` selects what follows from a `causes.Cause`: a warning if true, else an InputError.

    Without `unit_matching`, unit labels that differ only in case, padding or composition are ambiguous.
    """

    is_unattended: bool = False
    unit_matching: UnitMatching | None = None

    def __post_init__(self) -> None:
        if self.unit_matching not in (None, *get_args(UnitMatching)):
            raise InputError(f'unit_matching must be "exact" or "normalized", not {self.unit_matching!r}')


DEFAULT_READ_OPTIONS = ReadOptions()
