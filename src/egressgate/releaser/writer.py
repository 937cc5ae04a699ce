"""Lets an agent publish outcome files. It needs no gate credential, and no reader sees a partial file."""

import datetime
import hashlib
import os
import re
import threading
import uuid
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, BinaryIO, NamedTuple, cast

from msgspec import UNSET

from egressgate.errors import ConflictError, FileChangedError, InputError
from egressgate.releaser.parts.part_format import (
    ROW_PART_MAGIC,
    ROW_PART_SUFFIX,
    TABLE_PART_MAGIC,
    TABLE_PART_SUFFIX,
    write_frames,
)
from egressgate.releaser.parts.row_encoding import encode_row, encode_row_frames
from egressgate.releaser.parts.table_schemas import (
    DeclaredTables,
    convert_table_schemas,
    get_table_key,
    refuse_unreadable_columns,
)
from egressgate.releaser.sources.declared_tables import encode_declaration
from egressgate.releaser.stores.locations import check_location, has_url_component, is_url, resolve_location
from egressgate.releaser.stores.marker import (
    MARKER_FILE_NAME,
    Marker,
    TableSchema,
    TableSchemas,
    check_base_version,
)
from egressgate.releaser.stores.store import StoreOutageError, make_outages_retryable
from egressgate.releaser.stores.table_paths import TABLES_DIRECTORY_NAME, normalize_table_name
from egressgate.releaser.writing.completion import build_completion_error
from egressgate.releaser.writing.local_day import LocalDay
from egressgate.releaser.writing.part_spool import PartData, SpooledPart, spool_part
from egressgate.releaser.writing.store_day import StoreDay
from egressgate.releaser.writing.table_input import (
    Row,
    convert_table,
    may_be_consumed,
    open_rows,
    refuse_empty_iterator,
)

if TYPE_CHECKING:
    from egressgate.privacy.plan import Plan
    from egressgate.releaser.sources.arrow_data import ArrowData
    from egressgate.releaser.stores.object_store import ObjectStore

_PART_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_-]{0,127}")
_PART_SUFFIXES = frozenset((ROW_PART_SUFFIX, TABLE_PART_SUFFIX, ".jsonl", ".parquet"))


class _FailedWrite(NamedTuple):
    lock: threading.Lock  # A write that reuses the name holds it.
    endpoint: Hashable  # Two stores can have equal paths, and one store can have several endpoints.
    digests: set[bytes]  # Of each content whose write under the name has failed.


# The names of the writes without `name` whose outcome is unknown.
# A retry may use a new OutcomeWriter. No location has more names than concurrent writes.
_FAILED_PART_NAMES: dict[Hashable, dict[str, _FailedWrite]] = {}
os.register_at_fork(after_in_child=_FAILED_PART_NAMES.clear)  # Two processes must not take one name.
_NAME_LOCK_TIMEOUT_SECONDS = 60.0

OutcomePath = Path | Any  # In an object store, a PurePosixPath of the form BUCKET/KEY.


class OutcomeWriter:
    """Writes `directory/YYYY-MM-DD/`. Any number of threads and processes may write to one day.

    `directory` is a local path, or the URL of an object store. A part that is written again under the same
    `name` replaces the earlier one, so a retry adds no rows. Without `name`, that holds only for the retry of
    a call that raised an error, in the same process. Using one `name` for both `write_rows` and `write_table`
    raises ConflictError.

    `tables` declares every named table that the agent writes, as {TABLE: {COLUMN: {NAME: tensor or shape}}},
    with only the columns that have tensors. The releaser then holds back a day that contradicts its plan.
    The TABLE None is the main table. A declared tensor that is None or absent is zero, and any other cell of
    a declared column that the releaser would skip raises InputError.

    `plan` is the site's plan or its file. It declares the plan's tables, and extends that check to every cell
    that a query reads. A write that raises InputError publishes none of its rows.
    """

    def __init__(
        self,
        directory: str | os.PathLike[str],
        window: datetime.date,
        *,
        tables: DeclaredTables | None = None,
        plan: "str | os.PathLike[str] | Plan | None" = None,
    ) -> None:
        if isinstance(window, datetime.datetime) and window.utcoffset():
            raise InputError(f"window must be a UTC date, but {window} has another time zone; pass a date")
        self._tables: TableSchemas = UNSET if tables is None else convert_table_schemas(tables)
        self._plan = None
        if plan is not None:
            from egressgate.releaser.writer_plan import WriterPlan  # It loads pyarrow and NumPy.

            self._plan = WriterPlan(plan, window)
            self._plan.check_declaration(self._tables or {})
            self._tables = self._plan.tables
        self._is_declaration_stored = False
        self._day = open_day(directory, f"{window:%Y-%m-%d}")
        self.directory: OutcomePath = self._day.directory

    @make_outages_retryable()
    def write_rows(
        self, rows: Iterable[Mapping[str, Any]], name: str | None = None, *, table_name: str | None = None
    ) -> OutcomePath:
        """Publish `rows` as one part of the table `table_name`, by default of the main table.

        Cells are read as in JSON Lines. A vector is a list, a NumPy array or a PyTorch tensor, or maps tensor
        names to those. Each row is stored before the next is requested, so a generator may reuse its arrays.
        A retry needs a new generator or iterator.
        """
        _check_part_name(name)
        stamp, schema = self._get_stamp(name, table_name), self._get_schema(table_name)
        with open_rows(rows) as iterator:
            if may_be_consumed(rows):
                iterator = refuse_empty_iterator(iterator, partial(self._has_row_part, name, table_name))
            iterator = refuse_unreadable_columns(iterator, schema)
            return self._publish_rows(iterator, name, table_name, schema, stamp)

    @make_outages_retryable()
    def write_table(
        self,
        table: "ArrowData | Mapping[str, Any]",
        name: str | None = None,
        *,
        table_name: str | None = None,
    ) -> OutcomePath:
        """Like `write_rows`, for an Arrow table, which keeps its column types. A struct holds named tensors.

        That is any table that `release` accepts, such as a Polars DataFrame or a DuckDB relation, or a
        function that opens a stream. A pandas DataFrame, or a mapping from column names to sequences, is
        written as rows, unless a column is a pyarrow array or has a nested Arrow type.
        """
        _check_part_name(name)
        stamp, schema = self._get_stamp(name, table_name), self._get_schema(table_name)
        if isinstance(converted := convert_table(table), Iterator):
            return self.write_rows(converted, name, table_name=table_name)
        # An agent that writes only rows need not load pyarrow.
        from egressgate.releaser.writing.table_encoding import encode_table_frames
        from egressgate.releaser.writing.tensor_columns import refuse_unreadable_tensors, write_tensor_table

        refuse_unreadable_tensors(table := converted, schema)
        if table_name is not None or schema:
            return self._publish_part(
                name, TABLE_PART_SUFFIX, partial(write_tensor_table, table, schema, stamp), table_name
            )
        if self._has_part(name, ".parquet"):
            import pyarrow.parquet as pq

            return self._publish_part(
                name, ".parquet", lambda file: pq.write_table(table, file, write_page_checksum=True)
            )
        return self._publish_part(
            name,
            TABLE_PART_SUFFIX,
            lambda file: write_frames(file, TABLE_PART_MAGIC, encode_table_frames(table, stamp)),
        )

    @make_outages_retryable()
    def mark_complete(self, base_version: int | None = None) -> None:
        """Allow the day's release. `base_version` is the model version that its updates were computed on."""
        check_base_version(base_version)
        marker = self._day.publish_marker(Marker(base_version=base_version, tables=self._tables))
        if marker.base_version != base_version:
            raise build_completion_error(self.directory)

    def _publish_rows(
        self, rows: Iterable[Row], name: str | None, table_name: str | None, schema: TableSchema, stamp: bytes
    ) -> OutcomePath:
        if table_name is not None or schema:
            # An agent that writes only a main table without tensors need not load NumPy.
            from egressgate.releaser.writing.tensor_cells import write_tensor_rows

            return self._publish_part(
                name, ROW_PART_SUFFIX, partial(write_tensor_rows, rows, schema, stamp), table_name
            )
        if self._has_part(name, ".jsonl"):
            lines = (encode_row(row) + b"\n" for row in rows)
            return self._publish_part(name, ".jsonl", lambda file: file.writelines(lines))
        return self._publish_part(
            name,
            ROW_PART_SUFFIX,
            lambda file: write_frames(file, ROW_PART_MAGIC, encode_row_frames(rows, stamp)),
        )

    def _store_declaration(self) -> None:
        if isinstance(self._tables, dict) and not self._is_declaration_stored:
            self._day.create_file(*encode_declaration(self._tables))
            self._is_declaration_stored = True

    def _has_row_part(self, name: str | None, table_name: str | None) -> bool:
        path = name and _get_table_prefix(table_name) + name
        return self._has_part(path, ROW_PART_SUFFIX) or self._has_part(path, ".jsonl")

    def _get_stamp(self, name: str | None, table_name: str | None) -> bytes:
        """A restarted agent would write a part without `name` again, so that has none."""
        stamp = self._plan.get_stamp(table_name) if self._plan else b""
        return stamp if name else b""

    def _get_schema(self, table_name: str | None) -> TableSchema:
        """Raise InputError if the agent has declared its tables, and `table_name` is not one of them."""
        if self._tables is UNSET:
            return {}
        if (key := get_table_key(table_name)) not in self._tables and table_name is not None:
            raise InputError(f"table_name {table_name!r} is not in tables, which has {sorted(self._tables)}")
        return self._tables.get(key, {})

    def _has_part(self, name: str | None, suffix: str) -> bool:
        """A part that exists in a standard format keeps that format, so that one step replaces it."""
        return name is not None and self._day.has_file(name + suffix)

    def _publish_part(
        self,
        name: str | None,
        suffix: str,
        write_content: Callable[[BinaryIO], object],
        table_name: str | None = None,
    ) -> OutcomePath:
        def check_conflicts() -> None:
            if self._day.has_file(MARKER_FILE_NAME):
                raise build_completion_error(self.directory)
            for other_suffix in _PART_SUFFIXES - {suffix}:
                if self._has_part(name and prefix + name, other_suffix):
                    raise ConflictError(
                        f"{self.directory}/{prefix}{name}{other_suffix} has the same name in another format"
                    )
            self._store_declaration()  # Only now, so that a write that is refused leaves none.

        def find_earlier_attempt(data: PartData) -> None:
            """After a ConflictError, the agent would write rows that the day already has to a later one."""
            for each in [name] if name else failed_names.copy():
                if self._day.has_sealed_part(prefix + each + suffix, data):
                    with suppress(KeyError):  # A failed write confirms only one retry.
                        if name is None:
                            del failed_names[each]
                        sealed_names.append(each)
                        return

        def has_copy(part_name: str) -> bool:
            with suppress(FileChangedError):  # Another write has replaced the part.
                return self._day.has_copy(prefix + part_name + suffix, data)
            return False

        if self._plan:
            write_content = self._plan.add_check(write_content, table_name, suffix)
        prefix, sealed_names = _get_table_prefix(table_name), list[str]()
        failed_names = _FAILED_PART_NAMES.setdefault((self.directory / prefix, suffix), {})
        stored_names, own_names = list[str](), list[str]()
        if name is None:
            stored_names = [each for each in failed_names.copy() if self._has_part(prefix + each, suffix)]
        endpoint = self._day.endpoint if isinstance(self._day, StoreDay) else None
        data: PartData = b""
        # A retry must replace its own part, because another write may publish nothing.
        if name is None and (stored_names or endpoint):
            write_content = SpooledPart(data := spool_part(write_content, has_size_limit=bool(endpoint)))
            own_names = list(filter(has_copy, stored_names))
            if writes := failed_names.copy():  # Its upload may still be in transit.
                digest = hashlib.sha256(data).digest()
                own_names += [each for each, write in writes.items() if digest in write.digests]
        names = (
            nullcontext(name)
            if name
            else _choose_part_name(failed_names, own_names, stored_names, endpoint, data)
        )
        try:
            with names as part_name:
                self._day.publish_part(
                    prefix + part_name + suffix, write_content, check_conflicts, find_earlier_attempt
                )
        except ConflictError:
            if not sealed_names:
                raise
            part_name = sealed_names[0]
        return self.directory / (prefix + part_name + suffix)


@contextmanager
def _choose_part_name(
    failed_names: dict[str, _FailedWrite],
    own_names: list[str],
    stored_names: list[str],
    endpoint: Hashable,
    data: PartData,
) -> Iterator[str]:
    """Yield the name of a failed write, or else a new one. `own_names` were used for the same content.

    A write that failed may have published its part, which its retry must replace. If another write takes
    the name first, it replaces only unconfirmed rows. It may also fail, so the retry waits for its outcome.
    """
    for name in dict.fromkeys([*own_names, *reversed(stored_names), *reversed(failed_names.copy())]):
        if (write := failed_names.get(name)) is None or (
            write.endpoint != endpoint and name not in stored_names
        ):
            continue
        lock = write.lock
        if not lock.acquire(timeout=_NAME_LOCK_TIMEOUT_SECONDS if name in own_names else 0):
            if name in own_names:
                raise StoreOutageError(f"another write is still replacing the failed part {name}; try again")
            continue
        try:
            if name in failed_names:
                yield name
                failed_names.pop(name, None)
                return
        except BaseException:
            write.digests.add(hashlib.sha256(data).digest())
            raise
        finally:
            lock.release()
    name = uuid.uuid4().hex
    try:
        yield name
    except BaseException as error:
        if not isinstance(error, ConflictError):
            failed_names[name] = _FailedWrite(threading.Lock(), endpoint, {hashlib.sha256(data).digest()})
        raise


def _check_part_name(name: str | None) -> None:
    if name is not None and not _PART_NAME_PATTERN.fullmatch(name):
        raise InputError(f"name {name!r} must be a letter or digit, then up to 127 of those, _ and -")


def _get_table_prefix(table_name: str | None) -> str:
    return "" if table_name is None else f"{TABLES_DIRECTORY_NAME}/{normalize_table_name(table_name)}/"


def open_day(location: str | os.PathLike[str], day_name: str) -> LocalDay | StoreDay:
    check_location(location)
    if is_url(location):
        store, location = resolve_location(location)
        if not store.is_local:
            return StoreDay(cast("ObjectStore", store), f"{location}/{day_name}")
    if has_url_component(location):  # The message omits it, because it may hold a password.
        raise InputError(
            "directory is a local path that contains a URL; pass the URL itself, such as s3://bucket/prefix"
        )
    return LocalDay(Path(location, day_name))
