"""How a pass reads its outcome files. This module imports no reader, so configuration can use it."""

from dataclasses import dataclass
from typing import Literal

UnitMatching = Literal["exact", "normalized"]


@dataclass(frozen=True, kw_only=True)
class ReadOptions:
    """`is_unattended` selects what follows from a `causes.Cause`: a warning if true, else an InputError.

    Without `unit_matching`, unit labels that differ only in case, padding or composition are ambiguous.
    """

    is_unattended: bool = False
    unit_matching: UnitMatching | None = None


DEFAULT_READ_OPTIONS = ReadOptions()
