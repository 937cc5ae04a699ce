"""Changes to single values of TOML files, which keep the operator's other values, comments and order."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import tomlkit

from egressgate.storage.files import read_bounded_text, write_file
from egressgate.transport.config import Config, load_config


class ConfigEditor:
    """Writes nothing before `write_changes`, so one invalid file leaves all of them unchanged."""

    def __init__(self) -> None:
        self._documents: dict[Path, tuple[str, tomlkit.TOMLDocument]] = {}  # With each one's original text.

    def open_document(self, path: Path, config_type: type[Config]) -> dict[str, Any]:
        if path not in self._documents:
            load_config(path, config_type)
            text = read_bounded_text(path, "configuration file")
            self._documents[path] = text, tomlkit.parse(text)
        return self._documents[path][1]

    def list_changed_files(self) -> list[Path]:
        return [path for path, (text, document) in self._documents.items() if document.as_string() != text]

    def write_changes(self) -> list[Path]:
        """Write the documents that were changed, and return their paths."""
        for path in (changed_files := self.list_changed_files()):
            write_file(path, self._documents[path][1].as_string().encode(), is_secret=True)
        return changed_files


def replace_items(items: list[str], replacements: Mapping[str, str]) -> None:
    """Assign each item separately, which keeps the comments inside the array."""
    for index, item in enumerate(items):
        if item in replacements:
            items[index] = replacements[item]


def add_item(table: dict[str, Any], key: str, item: str) -> None:
    if item not in table.setdefault(key, []):
        table[key].append(item)
