"""No two classes in the package share a name, so that a name in a traceback or a search is unambiguous."""

import ast
import collections
from pathlib import Path

import egressgate


def test_no_two_classes_share_a_name() -> None:
    paths_by_name: dict[str, list[Path]] = collections.defaultdict(list)
    for path in Path(egressgate.__file__).parent.rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_bytes())):
            if isinstance(node, ast.ClassDef):
                paths_by_name[node.name].append(path)
    assert "SignedLog" in paths_by_name
    assert {name: paths for name, paths in paths_by_name.items() if len(paths) > 1} == {}
