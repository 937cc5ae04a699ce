"""Reading a plan that a person wrote."""

from pathlib import Path

from safetensors import SafetensorError, safe_open

from egressgate.errors import InputError
from egressgate.privacy.plan import (
    DEFAULT_MAX_QUERY_COUNT,
    MAX_PLAN_SIZE_BYTES,
    Plan,
    parse_plan_toml,
    validate_tensors,
)
from egressgate.storage.files import read_bounded_file


def read_plan_file(path: Path, max_query_count: int = DEFAULT_MAX_QUERY_COUNT) -> Plan:
    data = read_bounded_file(path, "plan", MAX_PLAN_SIZE_BYTES)
    try:
        return parse_plan_toml(data, max_query_count)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error


def read_tensor_shapes(path: Path) -> dict[str, tuple[int, ...]]:
    """Return a valid `tensors` field from the header of a safetensors file."""
    try:
        with safe_open(path, "numpy") as file:
            shapes = {name: tuple(file.get_slice(name).get_shape()) for name in sorted(file.keys())}
        validate_tensors(shapes)
    except (SafetensorError, OSError, InputError) as error:
        raise InputError(f"cannot use the safetensors file {path}: {error}") from None
    return shapes
