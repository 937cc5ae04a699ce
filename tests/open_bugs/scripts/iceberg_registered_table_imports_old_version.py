"""`outcomes import --iceberg DIRECTORY` seals an old snapshot after the table has moved from Hadoop to another catalog.

Promise (docs/importing.md): an import copies the day from the table's newest version. It has the rows that the table's own
engine returns, or fails.
Trigger: `register_table` adds a Hadoop table to an SQL catalog, which then appends the rest of the day. `control` names the
table through that catalog.
Cause: `find_current_metadata` (releaser/importing/iceberg_metadata.py) probes only for `vN.metadata.json`. It does not list the
directory, where the catalog's newer `00000-UUID.metadata.json` names the hinted version in its `metadata-log`.
"""

import os

from public_support import (
    IS_CONTROL,
    build_rows,
    create_hadoop_table,
    describe_import,
    import_window,
    is_refusal,
    run_scenario,
)
from pyiceberg.catalog import load_catalog


def check_scenario(root):
    directory, version = create_hadoop_table(root / "lake", [build_rows(range(100))])
    (directory / "metadata/version-hint.text").write_text(str(version))
    os.environ["PYICEBERG_CATALOG__NEW__URI"] = uri = f"sqlite:///{root}/new.db"
    catalog = load_catalog("new", uri=uri)
    catalog.create_namespace("legal")
    table = catalog.register_table("legal.tasks", f"{directory}/metadata/v{version}.metadata.json")
    table.append(build_rows(range(100, 1000)))
    source = ("legal.tasks", "--catalog", "new") if IS_CONTROL else (directory,)
    result = import_window(root / "outcomes", "--iceberg", *source)
    is_correct = result.get("row_count") == 1000 or is_refusal(result)
    return is_correct, "row_count=1000, or a refusal", describe_import(result)


run_scenario(check_scenario)
