"""Reports a library's failure without its message, which can quote a cell, a partition or a password."""

import re
from collections.abc import Iterator
from contextlib import contextmanager

from egressgate.errors import EgressGateError, InputError, UnavailableError

# Each cause has a pattern for the library's exception type and message. The first match decides.
_INPUT_CAUSES = {
    "it has equality deletes, which pyiceberg cannot apply; compact it, as with Spark's rewrite_data_files "
    "and its option remove-dangling-deletes": "equality delete",
    # ADBC gives a missing privilege the status UNAUTHORIZED too.
    "authentication failed": (
        "authentication failed|no password supplied|unauthorized(?!.*permission denied)|OAuthError"
    ),
    "the server's pg_hba.conf does not admit this client": r"pg_hba\.conf",
    "the role does not exist": 'role ".*" does not exist|no such user',
    "the role may not log in": "not permitted to log in",
    "the database does not exist": 'database ".*" does not exist|no such database:',
    "the URI is invalid; percent-encode its special characters": (
        "percent-encoded|in URI|URI query parameter|connection option|invalid port"
        "|unrecognized configuration parameter"
    ),
    "permission is denied": "permission ?(denied|error)|access.?denied|forbidden",
    "its catalog is not configured; set it in .pyiceberg.yaml or PYICEBERG_CATALOG__NAME__URI, "
    "or name the table's metadata file": "URI missing",
    "it has no metadata/version-hint.text; name its current *.metadata.json, or its name in a catalog": (
        r"version-hint\.text"
    ),
    "there is no such table": "TableNotFound|NoSuch(Table|Namespace)|Invalid table location",
    "it uses a feature that the library does not support": "DeltaProtocolError|unsupported|NotImplemented",
    "the TLS certificate or mode is not accepted": "certificate|does not support SSL",
}
_TRANSIENT_CAUSES = {
    "the server is unreachable": (
        "connection refused|Is the server running|error sending request|NETWORK_CONNECTION"
    ),
    "the server is failing or overloaded": (
        r"\b(429|50[0234]) (Server |Client )?(Error|Service|Bad|Gateway|Internal|Too)"
        "|(status|RESTError) (429|50[0234])"
        "|SERVICE_UNAVAILABLE|SLOW_DOWN|INTERNAL_FAILURE"
        "|ServiceUnavailableError|ServerError|TooManyRequests"
    ),
    "the host name does not resolve": "translate host name|resolve host|NameResolutionError",
    "a timeout expired": "timeout|timed out",
    "the connection was lost": "closed the connection|terminating connection|connection (reset|aborted)",
    "the server cancelled the query": "canceling statement",
    # libpq reports no SQLSTATE for a refused connection, and its text depends on the version and the locale.
    "the server accepts no connection now": "connection to server .* failed|the database system is",
    # The classes of connections, rollbacks, resources, operator interventions and system errors, and a lock.
    "the server could not finish the query": r"\ASQLSTATE (08|40|53|57|58|55P03)",
}
_FILE_CAUSES = {
    "one of its files is missing": "(?<!bytes )not ?found|no such file",
    "one of its files is damaged": "parquet|thrift|corrupt|json|avro|ValidationError",
    "the query failed; the server's log has the cause": r"\[libpq\]|SQLSTATE",
}


@contextmanager
def convert_source_errors(source_name: str) -> Iterator[None]:
    try:
        yield
    except EgressGateError:
        raise
    except Exception as error:  # deltalake raises this class itself.
        raise _convert_error(f"cannot read {source_name}", error) from None


def _shorten_path(match: re.Match[str]) -> str:
    """Keep only the words that tell which kind of file it is."""
    return " ".join(re.findall(r"version-hint\.text|\.(?:parquet|avro|json)\b", match[0]))


def _convert_error(prefix: str, error: Exception) -> EgressGateError:
    # pyiceberg's error for an HTTP status has that status only in its cause.
    text = " ".join(f"{type(each).__name__}: {each}" for each in filter(None, (error, error.__cause__)))
    if text.startswith("NotInstalledError") and (extras := re.findall(r"pyiceberg\[[\w-]+\]", text)):
        return InputError(f"{prefix}: its catalog needs another package; run: pip install '{extras[0]}'")
    # A path's own words must not select a cause.
    text = re.sub(r"[^\s'\"]*/[^\s'\"]*", _shorten_path, text)
    sqlstate = getattr(error, "sqlstate", None)
    detail = f"SQLSTATE {sqlstate}" if sqlstate else type(error).__name__
    for cause, pattern in (_INPUT_CAUSES | _TRANSIENT_CAUSES | _FILE_CAUSES).items():
        if re.search(pattern, f"{detail} {text}", re.IGNORECASE):
            error_class = UnavailableError if cause in _TRANSIENT_CAUSES else InputError
            return error_class(f"{prefix}: {cause} ({detail})")
    return InputError(f"{prefix}: {detail}; its message is omitted, because it may quote a cell or password")
