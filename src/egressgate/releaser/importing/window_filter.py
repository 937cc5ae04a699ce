"""Which rows belong to a day. A value with a time zone is converted to UTC, and any other is taken as is."""

import datetime
from collections.abc import Iterable
from functools import partial

import pyarrow as pa
import pyarrow.compute as pc

from egressgate.errors import InputError
from egressgate.releaser.importing.source import Comparison

_DATE_PATTERN = r"^\d{4}-\d\d-\d\d"
_OFFSET_PATTERN = (
    r"^.{10}[Tt ](?P<hours>\d\d?):?(?P<minutes>\d\d|)[:.,\d]* ?(?:UTC|GMT)?"
    r"(?P<sign>[+-])(?P<offset_hours>[01]?\d|2[0-3]):?(?P<offset_minutes>\d\d|)(?:[^-\d]|$)"
)
# Any other text without an offset may have a time zone. Hyphens separate an hour alone, or three fields.
_UTC_PATTERN = (
    r"(?i)^.{10}(-\d\d([-.]\d\d[-.]\d\d[.\d]*)?|[T_,/\s]*(\d\d-\d\d-\d\d)?[:.,\d]*)"
    r"( ?[AP]M)? ?(Z|Z\[.*\]|(Etc/)?(UTC|GMT))?\s*$"
)
_DAY_END_PATTERN = r"^.{10}[Tt ]24:?00(:?00([.,]0+)?)?([^:.,\d]|$)"  # In ISO 8601, it starts the next day.
_DATE_LENGTH = len("YYYY-MM-DD")
_MINUTES_PER_DAY = 24 * 60


class WindowFilter:
    """A source applies `comparisons` to skip partitions and files. `select_rows` makes the exact choice."""

    def __init__(self, first_window: datetime.date, window: datetime.date, field: pa.Field) -> None:
        if window.year in (datetime.MINYEAR, datetime.MAXYEAR):
            raise InputError(f"--window {window} is out of range")
        self._first_window, self._column = first_window, field.name
        self._day_count = day_count = (window - first_window).days + 1
        value_type = field.type.value_type if pa.types.is_dictionary(field.type) else field.type
        self.is_text = value_type in (pa.string(), pa.large_string(), pa.string_view())
        if not (self.is_text or pa.types.is_date(value_type) or pa.types.is_timestamp(value_type)):
            raise InputError(
                f"--window-column {field.name!r} has type {value_type}, not a date, a timestamp or text"
            )
        # A UTC offset can move a text from an adjacent date into the window, but not if it is only a date.
        text_offsets = (">", -1), ("!=", day_count), ("<", day_count + 1)
        offsets = text_offsets if self.is_text else ((">=", 0), ("<", day_count))
        self.comparisons: list[Comparison] = [(sign, self._format_day(offset)) for sign, offset in offsets]

    def select_rows(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        values = batch[self._column]
        if self.is_text:
            mask = self._match_texts(values.cast(pa.string()))
        else:
            if pa.types.is_timestamp(values.type):
                values = values.cast(pa.timestamp(values.type.unit))  # Arrow stores UTC.
            mask = pc.is_in(values.cast(pa.date32()), self._list_days(0).cast(pa.date32()))
        return batch if mask.true_count == len(batch) else batch.filter(mask)

    def check_text_format(self, sample: Iterable[pa.RecordBatch]) -> None:
        """Raise InputError if the first value has another date format, under which every day is empty."""
        for batch in sample:
            if len(texts := batch[self._column].cast(pa.string()).drop_null()):
                if pc.match_substring_regex(texts, _DATE_PATTERN).true_count:
                    return
                raise InputError(
                    f"--window-column {self._column!r} has text that does not start with YYYY-MM-DD"
                )

    def _format_day(self, offset_days: int) -> str:
        return (self._first_window + datetime.timedelta(offset_days)).isoformat()

    def _list_days(self, offset_days: int) -> pa.Array:
        return pa.array([self._format_day(offset_days + index) for index in range(self._day_count)])

    def _match_days(self, texts: pa.Array, offset_days: int) -> pa.Array:
        return pc.is_in(pc.utf8_slice_codeunits(texts, 0, _DATE_LENGTH), self._list_days(offset_days))

    def _check_time_zones(self, texts: pa.Array) -> None:
        """Raise InputError if an unparsed suffix in `texts`, such as EST, could change the window's rows."""
        texts = texts.filter(pc.invert(pc.match_substring_regex(texts, _UTC_PATTERN)))
        if any(self._match_days(texts, offset).true_count for offset in (-1, 0, 1)):
            raise InputError(
                f"--window-column {self._column!r} has text whose time cannot be converted to UTC; "
                "write it as in 2027-01-08T23:30-05:00, with a numeric offset and not a time zone's name"
            )

    def _match_texts(self, texts: pa.Array) -> pa.Array:
        match_day = partial(self._match_days, texts)

        def parse_minutes(prefix: str) -> pa.Array:
            hours, minutes = (
                pc.ascii_lpad(pc.struct_field(fields, prefix + name), 2, "0").cast(pa.int64())
                for name in ("hours", "minutes")
            )
            return pc.add(pc.multiply(hours, 60), minutes)

        has_offset = pc.match_substring_regex(texts, _OFFSET_PATTERN)
        self._check_time_zones(texts.filter(pc.invert(has_offset)))
        is_day_end = pc.match_substring_regex(texts, _DAY_END_PATTERN)
        if not (has_offset.true_count or is_day_end.true_count):
            return match_day(0)
        fields = pc.extract_regex(texts, _OFFSET_PATTERN)
        signs = pc.if_else(pc.equal(pc.struct_field(fields, "sign"), "+"), 1, -1)
        utc_minutes = pc.subtract(parse_minutes(""), pc.multiply(signs, parse_minutes("offset_")))
        utc_minutes = pc.coalesce(utc_minutes, pc.if_else(is_day_end, _MINUTES_PER_DAY, 0)).fill_null(0)
        mask = pc.if_else(pc.less(utc_minutes, 0), match_day(1), match_day(0))
        return pc.if_else(pc.less(utc_minutes, _MINUTES_PER_DAY), mask, match_day(-1))
