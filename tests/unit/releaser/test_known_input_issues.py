"""Open bugs of the releaser's input. Each test asserts the promised behaviour, and is expected to fail."""

import contextlib
from pathlib import Path

import pytest

from egressgate.errors import InputError
from tests.support.known_issues import mark_known_issue, require_promise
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
