"""Which day the names of a file's directories assign it to. No I/O."""

import datetime
import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import NamedTuple

_DAY_PATTERN = re.compile(
    r"""/(?: (?:[^/=]+=)? (20\d\d) (?: -(\d\d)-(\d\d) | (\d\d)(\d\d) )    # 2027-02-10, or dt=20270210
           | [^/=]+= (20\d\d)-(\d\d)-(\d\d) (?:[ T]|%20) 00 (?:[0:.+Z]|%3A|%2B)*    # A timestamp at midnight
           | (?:year=)? (20\d\d) / (?:month=)? (\d\d?) / (?:day=)? (\d\d?)
         )(?=/|$)""",
    re.VERBOSE | re.IGNORECASE | re.ASCII,
)
# A date in any part of a name, as in export_2027-02-10.csv or 2027021003, but not in a UUID or a digest.
_DATE_PATTERN = re.compile(
    r"""[0-9a-f]{8} (?:-[0-9a-f]{4}){3} -[0-9a-f]{12} | [0-9a-f]{20,}
      | (?<!\d) (20\d\d) ([-_./]?) (\d\d) \2 (\d\d) (?= (?:\d\d){0,3} (?!\d) )""",
    re.VERBOSE | re.IGNORECASE | re.ASCII,
)
_MAX_DATE_DISTANCE = datetime.timedelta(days=400)  # From the window. Other digits are an ID.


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


def find_path_dates(path: str, start_index: int, window: datetime.date) -> frozenset[datetime.date]:
    """Return the dates near `window` that end after `start_index` in `path`."""
    dates = set()
    for match in _DATE_PATTERN.finditer(path):
        if match[1] and match.end() > start_index:
            with suppress(ValueError):
                dates.add(datetime.date(*map(int, match.group(1, 3, 4))))
    return frozenset(date for date in dates if abs(date - window) <= _MAX_DATE_DISTANCE)


def list_other_day_warnings(day: datetime.date, day_directory: str, paths: Iterable[str]) -> list[str]:
    """Inside a day, a directory that is named for another day may be a unit's, so it holds no day back."""
    directories = {path.removeprefix(day_directory).rpartition("/")[0] for path in paths}
    if all(name.is_partition or name.day == day for each in directories for name in list_day_names(each)):
        return []
    return [
        "other_day: a directory inside the day is named for another day, and its rows are included; remove "
        "it, or if it belongs to the day, name it as a partition, KEY=VALUE"
    ]


def is_day_directory(directory: str) -> bool:
    return any(each.directory == directory and not each.is_partition for each in list_day_names(directory))
