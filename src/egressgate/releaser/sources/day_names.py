"""Which day the names of a file's directories assign it to. No I/O."""

import datetime
import re
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

_DAY_PATTERN = re.compile(
    r"""/(?: (?:[^/=]+=)? (20\d\d) (?: -(\d\d)-(\d\d) | (\d\d)(\d\d) )    # 2027-02-10, or dt=20270210
           | [^/=]+= (20\d\d)-(\d\d)-(\d\d) (?:[ T]|%20) 00 (?:[0:.+Z]|%3A|%2B)*    # A timestamp at midnight
           | (?:year=)? (20\d\d) / (?:month=)? (\d\d?) / (?:day=)? (\d\d?)
         )(?=/|$)""",
    re.VERBOSE | re.IGNORECASE | re.ASCII,
)


class DayName(NamedTuple):
    day: datetime.date
    directory: str
    is_partition: bool  # Inside a day, its date is a cell, such as a due date.


def list_day_names(directory: str) -> Iterator[DayName]:
    """Yield `directory` and each of its ancestors that is named for a day, outermost first."""
    for match in _DAY_PATTERN.finditer(directory):
        with suppress(ValueError):
            year, month, day = map(int, filter(None, match.groups()))
            yield DayName(datetime.date(year, month, day), directory[: match.end()], "=" in match[0])


def is_day_directory(directory: str) -> bool:
    return any(each.directory == directory and not each.is_partition for each in list_day_names(directory))
