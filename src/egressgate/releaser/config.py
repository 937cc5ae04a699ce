"""The contents of `releaser.toml`."""

import datetime
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta

from egressgate.errors import FormatError, InputError
from egressgate.privacy.plan import validate_table_name
from egressgate.releaser.options import (
    DEFAULT_MEMORY_LIMIT_MIB,
    MIN_MEMORY_LIMIT_MIB,
    DecimalMark,
    FieldQuoting,
    ReadOptions,
    SummedTables,
    UnitMatching,
    UnitType,
)
from egressgate.releaser.stores.locations import Location, has_url_component
from egressgate.tlog.keys import parse_verifier_key
from egressgate.transport.config import Config, parse_address
from egressgate.transport.site_config import SiteClientConfig


class ScheduleConfig(Config, frozen=True, kw_only=True):
    """Settings of `releaser serve`. Either `directory` or `uri` holds one YYYY-MM-DD directory per day."""

    directory: Path | None = None
    uri: str | None = None  # Of an object store, such as s3://bucket/prefix.
    # With "success-file", a marker that lists no files also completes a day.
    completion: Literal["manifest", "success-file"] = "manifest"
    # Whether two real outcomes can be equal rows. Without it, exported files need a `row_id_column`.
    equal_rows: Literal["never", "count"] | None = None
    # Whether a real outcome can be a row that `release` refuses. Exported files need it.
    ambiguous_rows: Literal["never", "skip"] | None = None
    send_time: Annotated[datetime.time, Meta(tz=False)] = datetime.time(2)  # UTC, on the following day.
    # A day that is late, slow to read or not acknowledged is sent a whole number of intervals later.
    retry_interval_seconds: Annotated[int, Meta(ge=1, le=86_400)] = 3600
    catch_up_days: Annotated[int, Meta(ge=1, le=366)] = 7
    metrics_listen: str | None = None

    def __post_init__(self) -> None:
        if (self.directory is None) == (self.uri is None):
            raise ValueError("schedule needs exactly one of directory and uri")
        # Messages quote `directory`, and a URL that was mistaken for a relative path may hold a password.
        if self.directory is not None and has_url_component(self.directory):
            raise ValueError("directory must be a local path; set uri for an object store")
        if self.metrics_listen is not None:
            parse_address(self.metrics_listen)
        if 86_400 % self.retry_interval_seconds:
            raise ValueError(
                f"retry_interval_seconds must divide 86400; {self.retry_interval_seconds} does not"
            )

    def get_location(self) -> Location:
        return self.directory or self.uri or ""


class ReleaserConfig(SiteClientConfig, frozen=True, kw_only=True):
    row_id_column: str | None = None
    unit_type: UnitType | None = None  # None is "string", and keeps the key out of generated files.
    unit_pattern: str | None = None
    unit_matching: UnitMatching | None = None
    field_quoting: FieldQuoting | None = None
    decimal_mark: DecimalMark | None = None
    unit_register: Path | None = None
    memory_limit_mib: Annotated[int, Meta(ge=MIN_MEMORY_LIMIT_MIB, le=2**30)] | None = None
    summed_tables: tuple[str, ...] | None = None
    accumulator_key: str | None = None  # It verifies their summed parts.
    schedule: ScheduleConfig | None = None

    def __post_init__(self) -> None:
        # As for `directory`, messages would quote the password of a URL.
        if self.unit_register is not None and has_url_component(self.unit_register):
            raise ValueError("unit_register must be a local path")
        if self.summed_tables and (self.accumulator_key is None or self.unit_matching is None):
            raise ValueError(
                "summed_tables needs accumulator_key and unit_matching; run `site add-accumulator`"
            )
        try:
            for table in self.summed_tables or ():
                validate_table_name(table)
            if self.accumulator_key is not None:
                parse_verifier_key(self.accumulator_key)
        except (FormatError, InputError) as error:
            raise ValueError(f"summed_tables or accumulator_key is invalid: {error}") from None

    def get_summed_tables(self) -> SummedTables | None:
        if not self.summed_tables or self.accumulator_key is None:
            return None
        return SummedTables(self.site, self.summed_tables, self.accumulator_key)

    def get_read_options(self) -> ReadOptions:
        return ReadOptions(
            has_distinct_rows=self.schedule is not None and self.schedule.equal_rows == "never",
            row_id_column=self.row_id_column,
            unit_type=self.unit_type or "string",
            unit_pattern=self.unit_pattern,
            unit_matching=self.unit_matching,
            field_quoting=self.field_quoting,
            decimal_mark=self.decimal_mark,
            unit_register=self.unit_register,
            memory_limit_mib=self.memory_limit_mib or DEFAULT_MEMORY_LIMIT_MIB,
            has_default_memory_limit=self.memory_limit_mib is None,
            summed_tables=self.get_summed_tables(),
        )
