"""A replay of a summed table starts from the part that the site's accumulator signed."""

import dataclasses
import datetime
import itertools

import numpy as np
import pytest

from egressgate.errors import InputError
from egressgate.owner.signer import write_key_file
from egressgate.releaser import client, release_outcomes
from egressgate.releaser.summed_tables import unpack_totals
from egressgate.releaser.totals import compute_totals_in_thread
from egressgate.replay import replay_releases
from egressgate.tlog.keys import KeyType, generate_signing_key
from tests.support.accumulator import PLAN, AccumulatorSite, add_accumulator, create_row
from tests.support.cluster import TODAY
from tests.support.replay import enable_replay

WINDOWS = (TODAY - datetime.timedelta(days=age) for age in itertools.count(1))


@pytest.fixture(scope="module")
def site(create_module_cluster, tmp_path_factory):
    cluster, directory = create_module_cluster(plan=PLAN), tmp_path_factory.mktemp("outcomes")
    add_accumulator(cluster, directory)
    enable_replay(cluster, cluster.directory / "replay.key")
    return AccumulatorSite(cluster, directory)


def release_day(site, config_name="releaser", **accumulator_settings):
    window = next(WINDOWS)
    with (
        site.run_accumulator(**accumulator_settings) as accumulator,
        accumulator.create_client(window) as trainer,
    ):
        assert all(trainer.add_row(create_row(index)) for index in range(5))
    site.seal_day(window)
    release_outcomes(site.cluster.get_config(config_name), site.location, window)
    return window


def replay_day(site, window, **options):
    key_file = site.cluster.directory / "replay.key"
    return replay_releases(
        site.cluster.get_config("auditor"), site.location, window, key_file=key_file, **options
    )


def test_unit_is_found_by_its_keyed_hash(site, tmp_path):
    window = release_day(site)
    report = replay_day(site, window, unit=" C-3")
    assert report.ok and report.unit.is_upper_bound  # The query `adapter` has a filter.
    assert report.unit.release_indexes == [row.index for row in report.releases] and len(report.releases) == 5
    assert replay_day(site, window, unit="c-5").unit.release_indexes == []
    with pytest.raises(InputError, match="--unit-hash-key"):
        replay_day(site, window, unit="c-3", unit_hash_key_file=tmp_path / "absent.key")
    (tmp_path / "other.key").write_text("ab" * 32)
    with pytest.raises(InputError, match="another key"):
        replay_day(site, window, unit="c-3", unit_hash_key_file=tmp_path / "other.key")


# The encoding of `adapter` rounds, so a change by one grid unit would leave the honest bytes.
@pytest.mark.parametrize(("query", "change"), [("contracts", 1), ("probe", 1), ("adapter", 2**26)])
def test_change_of_one_value_after_the_accumulator_is_different(site, monkeypatch, query, change):
    async def compute_altered_totals(*arguments, **options):
        totals = await compute_totals_in_thread(*arguments, **options)
        values = np.frombuffer(unpack_totals(totals.payloads[query]), "<i8").copy()
        values[-1] += change
        return dataclasses.replace(totals, payloads={**totals.payloads, query: values.tobytes()})

    monkeypatch.setattr(client, "compute_totals_in_thread", compute_altered_totals)
    report = replay_day(site, release_day(site))
    assert report.exit_code == 1
    assert {row.query: row.status for row in report.releases if row.reason} == {query: "different"}


def test_part_that_another_key_signed_is_not_identical(site, tmp_path):
    write_key_file(
        tmp_path / "other.key", key := generate_signing_key("site-0000/accumulator", KeyType.ED25519)
    )
    lines = site.cluster.get_config("releaser").read_text().splitlines()
    site.cluster.get_config("other-releaser").write_text(
        "\n".join(
            f'accumulator_key = "{key.verifier.encode()}"' if line.startswith("accumulator_key") else line
            for line in lines
        )
    )
    window = release_day(site, "other-releaser", key_file=str(tmp_path / "other.key"))
    assert {row.status for row in replay_day(site, window).releases} == {"other-input"}
    assert replay_day(site, window, releaser_file=site.cluster.get_config("other-releaser")).ok
