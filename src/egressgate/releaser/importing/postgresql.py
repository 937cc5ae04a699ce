"""Reads a PostgreSQL table or view through ADBC, in one read-only transaction."""

import os
import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any

import pyarrow as pa
from adbc_driver_manager.dbapi import Cursor, NotSupportedError, ProgrammingError
from adbc_driver_postgresql.dbapi import connect

from egressgate.errors import InputError, UnavailableError
from egressgate.releaser.importing.postgresql_types import COLUMNS_QUERY, PostgresColumn
from egressgate.releaser.importing.socket_watchdog import watch_new_sockets
from egressgate.releaser.importing.source import Comparison, TableSnapshot, build_sql_predicate

_CONNECT_TIMEOUT_SECONDS = 30
# libpq would take the rest of a password with a literal / or @ for a host, and send it to a name server.
_URI = re.compile(r"(?P<address>postgres(ql)?://([^/@]*@)?[^@?]*)(\?(?P<query>\w+=.*))?", re.DOTALL)
# A lost server ends the import after a minute, not after hours. A URI's own parameters follow and override.
_KEEPALIVE_QUERY = "keepalives_idle=30&keepalives_interval=10&keepalives_count=3&tcp_user_timeout=60000"
# The settings of a role or a database must change neither the day's bounds nor any cell's text.
_SETTINGS = {
    "client_encoding": "UTF8",
    "TimeZone": "UTC",
    "DateStyle": "ISO",
    "IntervalStyle": "postgres",
    "extra_float_digits": "3",
}
_TABLE_QUERY = """
    SELECT format('%I.%I', nspname, relname),
        relkind IN ('r', 'p', 'v') AND has_table_privilege(pg_class.oid, 'SELECT')
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE relkind IN ('r', 'p', 'v', 'm', 'f') AND
"""
# A snapshot sees no rows in a table's newer file. The transaction still locks each table that it has read.
_REPLACED_TABLES_QUERY = """
    SELECT 1 FROM pg_locks LEFT JOIN pg_class ON pg_class.oid = relation
    WHERE pid = pg_backend_pid() AND locktype = 'relation' AND coalesce(relkind IN ('r', 'm'), true)
        AND coalesce(relfilenode::bigint, -1) NOT IN (0, pg_relation_filenode(relation)::bigint)
        AND pg_relation_filenode(relation) IS NOT NULL
"""
_TABLE_CONDITIONS = (  # The exact spelling precedes SQL's quoting and case folding.
    "nspname || '.' || relname = $1",
    "relname::text = $1 AND pg_table_is_visible(pg_class.oid)",
    "pg_class.oid = to_regclass($1)",
)


@contextmanager
def open_snapshot(uri: str, table_name: str) -> Iterator[TableSnapshot]:
    if not (match := _URI.fullmatch(uri)):
        raise InputError(
            "--sql must be a URI such as postgresql://HOST/DATABASE, "
            "with each / and @ of a user name or password percent-encoded"
        )
    os.environ.setdefault("PGCONNECT_TIMEOUT", str(_CONNECT_TIMEOUT_SECONDS))
    uri = f"{match['address']}?{'&'.join(filter(None, (_KEEPALIVE_QUERY, match['query'])))}"
    with watch_new_sockets(), connect(uri, autocommit=True) as connection, connection.cursor() as cursor:
        _begin_transaction(cursor)
        table, is_lockable = _find_table(cursor, table_name)
        if not is_lockable:  # A query waits for the same lock as LOCK TABLE, but also takes the snapshot.
            _fetch_rows(cursor, f"SELECT 1 FROM {table} LIMIT 0")
        _execute_command(cursor, "ROLLBACK")
        _begin_transaction(cursor)
        if is_lockable:  # Before the snapshot is taken. After TRUNCATE, an earlier one would see no rows.
            _execute_command(cursor, f"LOCK TABLE {table} IN ACCESS SHARE MODE")
        ((version,),) = _fetch_rows(cursor, "SELECT txid_current_snapshot()::text")
        table_columns = {row[0]: PostgresColumn(*row) for row in _fetch_rows(cursor, COLUMNS_QUERY, table)}

        def select_rows(columns: list[str], clauses: str) -> pa.RecordBatchReader:
            expressions = ", ".join(table_columns[name].build_expression() for name in columns)
            cursor.execute(f"SELECT * FROM (SELECT {expressions} FROM {table}) AS converted {clauses}")
            return cursor.fetch_record_batch()

        def convert_batch(batch: pa.RecordBatch) -> pa.RecordBatch:
            names = batch.schema.names
            return pa.record_batch([table_columns[name].convert_values(batch[name]) for name in names], names)

        def read_schema(columns: list[str]) -> pa.Schema:
            schema = select_rows(columns, "LIMIT 0").read_all().schema
            return convert_batch(pa.record_batch([pa.nulls(0, each) for each in schema.types], schema)).schema

        def read_rows(
            columns: list[str], window_column: str, comparisons: Sequence[Comparison]
        ) -> Iterator[pa.RecordBatch]:
            predicate, limit = build_sql_predicate(window_column, comparisons), "ALL" if comparisons else 100
            yield from map(convert_batch, select_rows(columns, f"WHERE {predicate} LIMIT {limit}"))
            if _fetch_rows(cursor, _REPLACED_TABLES_QUERY):
                raise UnavailableError(
                    f"a table that {table} reads was truncated or replaced during the import; run it again"
                )

        yield TableSnapshot(version, list(table_columns), read_schema, read_rows)


def _fetch_rows(cursor: Cursor, query: str, *parameters: str) -> list[tuple[Any, ...]]:
    cursor.execute(query, parameters or None)
    return cursor.fetchall()


def _find_table(cursor: Cursor, name: str) -> tuple[str, bool]:
    """Return the table's name as the server quotes it, and whether LOCK TABLE accepts it."""
    for condition in _TABLE_CONDITIONS:
        with suppress(NotSupportedError, ProgrammingError):  # to_regclass raises them for an invalid name.
            for table, is_lockable in _fetch_rows(cursor, _TABLE_QUERY + condition, name):
                return table, is_lockable
    raise InputError(f"--table {name!r} is no table or view of the database; write SCHEMA.NAME or NAME")


def _execute_command(cursor: Cursor, command: str) -> None:
    """Take one round trip. `Cursor.execute` takes several, which a pooler may send to different sessions."""
    cursor.adbc_statement.set_sql_query(command)
    cursor.adbc_statement.execute_update()


def _begin_transaction(cursor: Cursor) -> None:
    """Every query runs in one, because a pooler keeps a session, and its settings, only for that long."""
    _execute_command(cursor, "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY")
    for setting, value in _SETTINGS.items():
        _execute_command(cursor, f"SET LOCAL {setting} = '{value}'")
