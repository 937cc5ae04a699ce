"""Open bugs of the releaser's input. Each test asserts the promised behaviour, and is expected to fail."""

import contextlib
import gzip
from pathlib import Path

import pyarrow as pa
import pytest

from egressgate.errors import InputError
from egressgate.releaser.importing import extras
from egressgate.releaser.importing.day_import import import_outcomes
from tests.support.known_issues import BrokenPromiseError, mark_known_issue, require_promise
from tests.support.site_log import START_DATE
from tests.unit.releaser.site import CSV, ClientSite, run_scenario


@mark_known_issue("`release` accepts a directory without a marker")
@pytest.mark.usefixtures("inline_threads")
def test_release_charges_nothing_for_an_unsealed_directory_with_a_truncated_file(tmp_path: Path) -> None:
    async def release_directory(site: ClientSite) -> None:
        with contextlib.suppress(InputError):
            await site.create_client().release(tmp_path, START_DATE)
        rho_spent = (await site.fetch_ledger()).period.rho_spent
        require_promise(rho_spent == 0, f"rho {rho_spent} was charged for 1 of the day's 2 rows")

    (tmp_path / "outcomes.csv").write_text("".join(CSV.splitlines(keepends=True)[:-1]))
    run_scenario(release_directory)


@mark_known_issue("pyiceberg detects gzip only in a name that ends with .gz.metadata.json")
def test_import_reads_iceberg_metadata_whose_name_ends_with_gz(tmp_path: Path) -> None:
    rows = pa.table({"unit": [1, 2], "day": [START_DATE] * 2})
    catalog = pytest.importorskip("pyiceberg.catalog").load_catalog(
        "lake", uri=f"sqlite:///{tmp_path}/catalog.db", warehouse=str(tmp_path)
    )
    catalog.create_namespace("legal")
    (table := catalog.create_table("legal.tasks", rows.schema)).append(rows)
    metadata_file = Path(table.metadata_location.removeprefix("file://"))
    metadata_file.with_name("v1.metadata.json.gz").write_bytes(gzip.compress(metadata_file.read_bytes()))
    metadata_file.with_name("version-hint.text").write_text("1\n")
    try:
        source = extras.create_iceberg_source(str(metadata_file.parents[1]))
        result = import_outcomes(source, START_DATE, "day", str(tmp_path / "outcomes"))
    except InputError as error:
        assert "v1.metadata.json.gz" in str(error)
        raise BrokenPromiseError(error) from error
    assert result.row_count == 2
