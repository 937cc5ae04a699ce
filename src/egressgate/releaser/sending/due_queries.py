"""Restricts a run to the queries that are due for its window."""

import datetime
from collections.abc import Iterable

from egressgate.errors import InputError
from egressgate.ledger.cadence import describe_cadence_error, is_due
from egressgate.privacy.plan import Plan, decode_plan, encode_plan


def encode_due_plan(
    encoded_plan: bytes, window: datetime.date, query_names: Iterable[str] = ()
) -> bytes | None:
    """Return the plan by which to read `window`, or None if no query is due.

    It has only the due queries, so a day needs no table or column of the others. Raises InputError if one of
    `query_names` is not due.
    """
    plan = decode_plan(encoded_plan)
    for name in query_names:
        if not is_due(plan.get_query(name).cadence, window):
            raise InputError(describe_cadence_error(name, window))
    queries = tuple(query for query in plan.queries if is_due(query.cadence, window))
    if len(queries) == len(plan.queries):
        return encoded_plan
    return encode_plan(Plan(privacy_unit=plan.privacy_unit, queries=queries)) if queries else None


def list_unread_tables(encoded_plan: bytes, window: datetime.date) -> set[str]:
    """Return the named tables that only weekly queries read, unless `window` is a Sunday."""
    queries = decode_plan(encoded_plan).queries
    due_tables = {query.table for query in queries if is_due(query.cadence, window)}
    return {query.table for query in queries if query.table} - due_tables


def list_cadence_warnings(
    encoded_plan: bytes, window: datetime.date, present_tables: Iterable[str | None]
) -> list[str]:
    return [
        f"weekly_table: no release will include this day's rows of the table {table!r}, because its queries "
        "are weekly; write the whole week's rows to its Sunday"
        for table in sorted(list_unread_tables(encoded_plan, window).intersection(present_tables))
    ]
