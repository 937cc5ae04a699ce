"""Reading a plan that a person wrote."""

from pathlib import Path

from egressgate.errors import InputError
from egressgate.privacy.plan import DEFAULT_MAX_QUERY_COUNT, MAX_PLAN_SIZE_BYTES, Plan, parse_plan_toml
from egressgate.storage.files import read_bounded_file


def read_plan_file(path: Path, max_query_count: int = DEFAULT_MAX_QUERY_COUNT) -> Plan:
    data = read_bounded_file(path, "plan", MAX_PLAN_SIZE_BYTES)
    try:
        return parse_plan_toml(data, max_query_count)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
