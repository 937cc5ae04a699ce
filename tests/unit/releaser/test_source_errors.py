"""A database's failure is bad input only if its cause is the user's."""

import pytest

from egressgate.errors import InputError, UnavailableError
from egressgate.releaser.importing.source_errors import convert_source_errors

CONNECTION_FAILURE = 'IO: [libpq] Failed to connect: connection to server at "db", port 5432 failed: '


class OperationalError(Exception):
    def __init__(self, message: str, sqlstate: str | None = None) -> None:
        super().__init__(message)
        self.sqlstate = sqlstate


@pytest.mark.parametrize(
    ("message", "error_class"),
    [
        (
            "FATAL:  remaining connection slots are reserved for non-replication superuser connections",
            UnavailableError,
        ),
        (
            "FATAL:  remaining connection slots are reserved for roles with the SUPERUSER attribute",
            UnavailableError,
        ),
        ("FATAL:  tut mir leid, schon zu viele Verbindungen", UnavailableError),
        ("FATAL:  no more connections allowed (max_client_conn)", UnavailableError),
        ('FATAL:  database "a" is not currently accepting connections', UnavailableError),
        ("could not fork new process for connection: Cannot allocate memory", UnavailableError),
        ('FATAL:  password authentication failed for user "a"', InputError),
        ('FATAL:  role "a" is not permitted to log in', InputError),
        ("FATAL:  no such database: a", InputError),
        ("FATAL:  no such user", InputError),
        ('FATAL:  unrecognized configuration parameter "a"', InputError),
    ],
)
def test_refused_connection_is_transient_unless_its_cause_is_known(
    message: str, error_class: type[Exception]
) -> None:
    with pytest.raises(error_class), convert_source_errors("the table"):
        raise OperationalError(CONNECTION_FAILURE + message)


@pytest.mark.parametrize(
    ("sqlstate", "error_class"),
    [
        *(
            (code, UnavailableError)
            for code in ("08006", "40P01", "53100", "53200", "55P03", "57P01", "58030")
        ),
        *((code, InputError) for code in ("22012", "42703")),
    ],
)
def test_sqlstate_decides_whether_a_failed_query_is_transient(
    sqlstate: str, error_class: type[Exception]
) -> None:
    with pytest.raises(error_class, match=sqlstate), convert_source_errors("the table"):
        raise OperationalError("[libpq] a message in any language", sqlstate)
