"""A change of any structure in `derived.sqlite` needs a new `DERIVED_STATE_VERSION`.

Each file in `SCHEMA_DIRECTORY` describes one version. That of a released version never changes.
`python -m tests.unit.storage.test_derived_schema` writes the file of the present version.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest.mock import patch

from msgspec import inspect

from egressgate.storage.derived_state import DERIVED_STATE_VERSION
from egressgate.storage.tables import Table
from tests.simulation.test_system import simulate_deployment, wait_until_ready

SCHEMA_DIRECTORY = Path(__file__).parents[2] / "fixtures" / "derived-state"
SCHEMA_FILE = SCHEMA_DIRECTORY / f"version-{DERIVED_STATE_VERSION}.txt"


def describe_type(path: str, type_info: inspect.Type) -> Iterator[str]:
    """Yield a line for each value inside `type_info`."""
    children: dict[str, Any] = {}
    details = [getattr(type_info, name, None) for name in ("tag", "values")]
    if fields := getattr(type_info, "fields", None):
        is_array = getattr(type_info, "array_like", isinstance(type_info, inspect.NamedTupleType))
        children = {
            f"{index}:{field.name}" if is_array else field.name: field.type
            for index, field in enumerate(fields)
        }
    for name in ("item_type", "key_type", "value_type", "type"):
        if hasattr(type_info, name):
            children[name] = getattr(type_info, name)
    children |= dict(enumerate(getattr(type_info, "types", getattr(type_info, "item_types", ()))))
    if not children or any(details):
        yield " ".join([path, type(type_info).__name__, *map(str, filter(None, details))])
    for name, child in children.items():
        yield from describe_type(f"{path}.{name}", child)


def describe_tables() -> str:
    """Describe every table that a gate, the model log or a shard creates."""
    descriptions, create_table = set[str](), Table.__init__

    def record_table(table: Table[Any], database: Any, rebuild: Any, name: str, value_type: Any) -> None:
        lines = describe_type(name, inspect.type_info(value_type))
        descriptions.add("".join(f"{line}\n" for line in sorted(lines)))
        create_table(table, database, rebuild, name, value_type)

    with patch.object(Table, "__init__", record_table):
        simulate_deployment(lambda deployment, _: wait_until_ready(deployment))()
    return "\n".join(sorted(descriptions))


def test_stored_structures_match_their_version() -> None:
    assert describe_tables() == SCHEMA_FILE.read_text(), (
        f"a stored structure has changed. If version {DERIVED_STATE_VERSION} is released, raise "
        f"DERIVED_STATE_VERSION. Then run `python -m {__name__}`"
    )


if __name__ == "__main__":
    SCHEMA_FILE.write_text(describe_tables())
