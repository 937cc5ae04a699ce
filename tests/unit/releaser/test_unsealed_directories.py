"""`release` takes a directory for the whole day only if a marker lists its files."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from egressgate.errors import InputError
from egressgate.releaser import seal_outcomes
from egressgate.releaser.config import ScheduleConfig
from tests.support.site_log import START_DATE
from tests.unit.releaser.site import CSV, ClientSite, run_scenario

pytestmark = pytest.mark.usefixtures("inline_threads")


@pytest.mark.parametrize("method", ["release", "dry_run"])
@pytest.mark.parametrize(
    ("names", "sealed_name", "message"),
    [
        (["a.csv"], None, "it is not sealed"),
        (["a.csv", "_SUCCESS"], None, "its _SUCCESS lists no files"),
        (["_SUCCESS"], None, "its _SUCCESS lists no files"),
        (["region=a/a.csv"], "region=a", "it is not sealed"),
    ],
)
def test_unsealed_directory_is_refused_unless_the_option_accepts_it(
    tmp_path: Path, method: str, names: list[str], sealed_name: str | None, message: str
) -> None:
    async def scenario(site: ClientSite) -> None:
        call = getattr(site.create_client(), method)
        for outcomes in (day, tmp_path):
            with pytest.raises(InputError, match=f"{message}.*outcomes seal.*--allow-unsealed"):
                await call(outcomes, START_DATE, allow_partial=True)
        assert (await site.fetch_ledger()).period.rho_spent == 0
        report = await call(day, START_DATE, allow_unsealed=True)
        assert report.diagnostics.row_count == (0 if names == ["_SUCCESS"] else 2)

    day = tmp_path / str(START_DATE)
    for name in names:
        (day / name).parent.mkdir(parents=True, exist_ok=True)
        (day / name).write_text("" if name == "_SUCCESS" else CSV)
    if sealed_name:
        seal_outcomes(day / sealed_name)
    run_scenario(scenario)


def test_named_files_and_parts_of_a_sealed_day_need_no_option(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        client = site.create_client()
        assert (await client.dry_run(path, START_DATE)).diagnostics.row_count == 2
        seal_outcomes(tmp_path)
        for outcomes in (tmp_path, path.parent):
            assert (await client.dry_run(outcomes, START_DATE)).diagnostics.row_count == 2

    (path := tmp_path / "region=a/a.csv").parent.mkdir()
    path.write_text(CSV)
    run_scenario(scenario)


def test_site_that_trusts_empty_markers_needs_no_option(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        client = site.create_client()
        schedule = ScheduleConfig(directory=tmp_path, completion="success-file")
        client.config = replace(client.config, schedule=schedule)
        with pytest.raises(InputError, match="it is not sealed"):
            await client.dry_run(tmp_path, START_DATE)
        (tmp_path / "_SUCCESS").touch()
        assert (await client.dry_run(tmp_path, START_DATE)).diagnostics.row_count == 2

    (tmp_path / "a.csv").write_text(CSV)
    run_scenario(scenario)


def test_repeated_release_of_an_unsealed_directory_returns_the_original(tmp_path: Path) -> None:
    async def scenario(site: ClientSite) -> None:
        client = site.create_client()
        await client.release(tmp_path, START_DATE, allow_unsealed=True)
        assert all(each.duplicate for each in (await client.release(tmp_path, START_DATE)).releases)

    (tmp_path / "a.csv").write_text(CSV)
    run_scenario(scenario)
