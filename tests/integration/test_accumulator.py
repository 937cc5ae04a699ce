"""Trainers stream rows to a running accumulator, and the releaser reads its summed part."""

import contextlib
import datetime
import http.client
import os
import shutil
import signal
import threading
import tomllib
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
import tomli_w
from msgspec.structs import replace
from safetensors.numpy import load_file

from egressgate.errors import AuthorizationError, ConflictError, InputError, UnavailableError
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser import AccumulatorClient, OutcomeWriter, seal_outcomes
from egressgate.releaser.accumulator.config import TrainerConfig
from egressgate.releaser.options import SummedTables
from egressgate.releaser.writing.tensor_cells import TensorValues
from egressgate.tlog.keys import KeyType, generate_signing_key
from egressgate.transport.config import load_config
from egressgate.transport.tls import create_client_context
from tests.support.accumulator import (
    PLAN,
    SHAPES,
    AccumulatorSite,
    add_accumulator,
    choose_window,
    compute_file_payloads,
    create_row,
)
from tests.support.cluster import SITE, TODAY, RunningCluster, run_cli, wait_until
from tests.support.releaser import run_releaser

PART_NAME = "_tables/gradients/sums.egsum"
ADAPTER_PLAN_TOML = """privacy_unit = "contract_id"
[[query]]
name = "{name}"
kind = "vector_sum"
table = "gradients"
column = "gradient"
clip_norm = {clip_norm}
cadence = "{cadence}"
tensors = {{ lora_a = [8, 700], lora_b = [701, 7] }}
"""


@pytest.fixture(scope="module")
def site(create_module_cluster, tmp_path_factory):
    cluster, directory = create_module_cluster(plan=PLAN), tmp_path_factory.mktemp("outcomes")
    add_accumulator(cluster, directory)
    return AccumulatorSite(cluster, directory)


@pytest.fixture(scope="module")
def accumulator(site):
    with site.run_accumulator() as accumulator:
        yield accumulator


def write_day(site, accumulator, rows, window=None):
    window = window or choose_window()
    with accumulator.create_client(window) as client:
        assert all(map(client.add_row, rows))
    site.seal_day(window)
    return window


def get_part(site, window):
    return OutcomeWriter(site.location, window).directory / PART_NAME


def approve_plan(cluster, tmp_path, name="adapter", clip_norm=1000, cadence="day"):
    (plan_file := tmp_path / "plan.toml").write_text(
        ADAPTER_PLAN_TOML.format(name=name, clip_norm=clip_norm, cadence=cadence)
    )
    return run_cli("policy", "approve-plan", plan_file, "--yes", "--config", cluster.get_config("owner"))


def test_totals_equal_those_of_the_same_rows_in_files(site, accumulator):
    rows = [create_row(index) for index in range(40)]
    rows[0]["gradient"] = {"lora_a": None, "lora_b": rows[0]["gradient"]["lora_b"]}
    rows[1]["gradient"] = np.arange(10_507, dtype=np.float32)
    rows[2]["gradient"] = {name: np.full(shape, 1e300) for name, shape in SHAPES.items()}
    rows[3]["gradient"] = {
        name: TensorValues(np.full(shape, 0x3F80, np.uint16), "bfloat16", shape)
        for name, shape in SHAPES.items()
    }
    rows[5]["probe"] = list(range(100))
    rows[6]["unread"] = np.ones(5000)
    totals = site.read_totals(write_day(site, accumulator, rows))
    assert totals.payloads == compute_file_payloads(rows)
    adapter = totals.diagnostics.queries["adapter"]
    assert (totals.diagnostics.row_count, adapter.unit_count) == (40, 32)
    assert 0 < adapter.clipped_unit_count < 32


def test_first_row_of_a_unit_wins_under_any_spelling(site, accumulator):
    window = choose_window()
    with accumulator.create_client(window) as first, accumulator.create_client(window) as second:
        assert first.add_row(create_row(1)) and first.add_row(create_row(2) | {"contract_id": 7})
        assert not first.add_row(create_row(1, variant=1))
        assert not second.add_row(create_row(1, variant=2) | {"contract_id": " C-1"})
        units = ["C-1", "c-3", 7.0, "7", np.int64(7), 8, None]
        assert second.find_missing_units(iter(units)) == ["c-3", 8, None]
    site.seal_day(window)
    assert site.read_totals(window).payloads == compute_file_payloads([create_row(1), create_row(2)])


@pytest.mark.parametrize(
    ("cells", "message"),
    [
        ({"gradient": {"lora_a": np.ones((700, 8))}}, "another shape"),
        ({"gradient": {"other": np.ones((8, 700))}}, "does not declare"),
        ({"gradient": {"lora_a": np.full((8, 700), np.nan)}}, "NaN"),
        ({"gradient": np.ones(10_506)}, "another length"),
        ({"gradient": None}, "is null"),
        ({"probe": np.ones(101)}, "wrong_length"),
        ({"probe": np.ones(99)}, "wrong_length"),
        ({"probe": np.full(100, np.inf)}, "non_finite"),
        ({"loss": float("nan")}, "non_finite"),
        ({"loss": "high"}, "not_a_number"),
        ({"split": "test"}, "unlisted_category"),
        ({"contract_id": None}, "is null"),
        ({"Probe": np.ones(100)}, "twice"),
        ({"note": object()}, "cannot be written"),
    ],
)
def test_unusable_row_raises_at_once_and_loses_no_other(site, accumulator, cells, message):
    window = choose_window()
    with accumulator.create_client(window) as client:
        client.add_row(create_row(0))
        with pytest.raises(InputError, match=message):
            client.add_row(create_row(1) | cells)
        assert client.add_row(create_row(1))
    site.seal_day(window)
    assert site.read_totals(window).payloads == compute_file_payloads(map(create_row, range(2)))


def test_sealed_day_refuses_new_rows_and_still_answers_for_its_units(site, accumulator):
    window = write_day(site, accumulator, [create_row(0)])
    with accumulator.create_client(window) as client:
        assert client.find_missing_units(["c-0", "c-1"]) == ["c-1"]
        assert not client.add_row(create_row(0))
        with pytest.raises(ConflictError):
            client.add_row(create_row(1))


def test_flush_covers_the_duplicates_that_another_client_has_not_flushed(site, accumulator):
    window = choose_window()
    first, second = accumulator.create_client(window), accumulator.create_client(window)
    first.add_row(create_row(0))
    assert not second.add_row(create_row(0, variant=1))
    second.flush()
    first.add_row(create_row(1))
    assert second.find_missing_units(["c-1"]) == []
    seal_outcomes(f"{site.location}/{window}")
    for client in (first, second, second):
        with pytest.raises(ConflictError, match="sealed without 1 units"):
            client.flush()
    assert site.read_totals(window).payloads == compute_file_payloads([create_row(0)])


def test_flush_after_the_seal_returns_if_another_client_flushed_its_rows(site, accumulator):
    window = choose_window()
    with accumulator.create_client(window) as client:
        client.add_row(create_row(0))
        write_day(site, accumulator, [create_row(1)], window)
    assert site.read_totals(window).diagnostics.row_count == 2


def test_restart_keeps_flushed_rows_and_reports_the_others(site):
    window, units = choose_window(), [f"c-{index}" for index in range(4)]
    with site.run_accumulator() as accumulator:
        client, late_client = accumulator.create_client(window), accumulator.create_client(window)
        client.add_row(create_row(0))
        client.flush()
        accumulator.restart_process()
        assert client.add_row(create_row(1))
        assert late_client.add_row(create_row(2, variant=1))
        accumulator.restart_process()
        with pytest.raises(UnavailableError, match="lost 1 units"):
            client.add_row(create_row(2))
        with pytest.raises(UnavailableError, match="lost 1 units"):
            client.flush()
        assert client.find_missing_units(units) == units[1:]
        assert all(client.add_row(create_row(index)) for index in (1, 2, 3))
        client.flush()
        with pytest.raises(UnavailableError, match="lost 1 units"):
            late_client.flush()  # Its unit counts again, but with another row.
    site.seal_day(window)
    assert site.read_totals(window).payloads == compute_file_payloads(map(create_row, range(4)))


def test_sigterm_flushes_and_a_stopped_accumulator_is_unavailable(site):
    window = choose_window()
    with site.run_accumulator() as accumulator:
        client = accumulator.create_client(window, timeout_seconds=60)
        client.add_row(create_row(0))
        assert accumulator.monitor.read_metrics()["accumulator_unflushed_units"] == 1
        accumulator.process.send_signal(signal.SIGHUP)
        accumulator.process.terminate()
        assert accumulator.process.wait() == 0
        with pytest.raises(UnavailableError, match="did not answer"):
            accumulator.create_client(window, timeout_seconds=0.2).find_missing_units(["c-0"])
        accumulator.start_process()
        client.flush()
    site.seal_day(window)
    assert site.read_totals(window).diagnostics.row_count == 1


def test_accumulator_that_loses_the_conditional_write_discards_its_rows(site, accumulator):
    window = choose_window()
    with site.run_accumulator() as other:
        winner, loser = accumulator.create_client(window), other.create_client(window)
        assert winner.add_row(create_row(0))
        assert loser.add_row(create_row(0, variant=1)) and loser.add_row(create_row(1))
        winner.flush()
        with pytest.raises(UnavailableError, match="lost 2 units"):
            loser.flush()
        assert other.monitor.read_metrics()["accumulator_discarded_units_total"] == 2
        assert loser.find_missing_units(["c-0", "c-1"]) == ["c-1"]
        loser.add_row(create_row(1))
        loser.flush()
        assert winner.find_missing_units(["c-0", "c-1"]) == []
    site.seal_day(window)
    assert site.read_totals(window).payloads == compute_file_payloads(map(create_row, range(2)))


def test_register_and_pattern_apply_as_a_row_arrives(site, tmp_path):
    window, register = choose_window(), tmp_path / "contracts.csv"
    register.write_text("contract_id\nC-0\n")
    with site.run_accumulator(unit_register=str(register), unit_pattern="c-[0-9]") as accumulator:
        client = accumulator.create_client(window)
        assert client.add_row(create_row(0))
        with pytest.raises(InputError, match="unregistered_unit"):
            client.add_row(create_row(1))
        with pytest.raises(InputError, match="unit_pattern"):
            client.add_row(create_row(10))
        register.unlink()
        with pytest.raises(UnavailableError, match="unit_register"):
            client.add_row(create_row(1))
        register.write_text("contract_id\nc-1\n")
        assert client.add_row(create_row(1))


def test_releaser_refuses_a_part_without_its_register_and_warns_of_another_pattern(
    site, accumulator, tmp_path
):
    window = write_day(site, accumulator, [create_row(0)])
    (register := tmp_path / "contracts.csv").write_text("contract_id\nc-1\n")
    for options in ({"unit_register": register}, {"unit_matching": "exact"}, {"unit_type": "integer"}):
        with pytest.raises(InputError, match="other unit settings"):
            site.read_totals(window, **options)
    assert "unchecked_units" in site.read_totals(window, unit_pattern="x").diagnostics.list_warnings()[0]


def test_releaser_accepts_only_the_listed_part_that_the_accumulator_signed_for_this_day(site, accumulator):
    other_window, window = write_day(site, accumulator, [create_row(0)]), choose_window()
    with accumulator.create_client(window) as client:
        client.add_row(create_row(0))
    old_content = (part := get_part(site, window)).read_bytes()
    content = get_part(site, write_day(site, accumulator, [create_row(1)], window)).read_bytes()
    summed_tables = SummedTables(
        SITE, ("gradients",), generate_signing_key("a", KeyType.ED25519).verifier.encode()
    )
    with pytest.raises(InputError, match="not signed by"):
        site.read_totals(window, summed_tables=summed_tables)
    with pytest.raises(InputError, match="only if summed_tables"):
        site.read_totals(window, summed_tables=None)
    part.write_bytes(old_content)
    with pytest.raises(InputError, match="does not match its size"):
        site.read_totals(window)
    part.unlink()
    with pytest.raises(InputError, match="it is missing"):
        site.read_totals(window)
    for forged_content, message in (
        (get_part(site, other_window).read_bytes(), f"window {other_window}"),
        (b"\xff" + content[1:], "signed digest"),
        (content.replace(b'"unit_count":2', b'"unit_count":3'), "not signed by"),
        (bytes(8) + content, "size that its index states"),
        (content[:-1], "not a summed part"),
        (b"", "not a summed part"),
    ):
        part.write_bytes(forged_content)
        seal_outcomes(part.parents[2])
        with pytest.raises(InputError, match=message):
            site.read_totals(window, is_unattended=True)


def test_accumulator_never_continues_from_a_changed_part(site):
    window = choose_window()
    with site.run_accumulator() as accumulator:
        with accumulator.create_client(window) as client:
            client.add_row(create_row(0))
        accumulator.restart_process()
        part = get_part(site, window)
        part.write_bytes(b"\xff" + part.read_bytes()[1:])
        with pytest.raises(UnavailableError, match="delete it to start the window again"):
            accumulator.create_client(window).add_row(create_row(1))
        part.unlink()
        assert accumulator.create_client(window).find_missing_units(["c-0"]) == ["c-0"]


def test_ordinary_rows_and_missing_definitions_only_alert_an_unattended_pass(site, accumulator):
    window = choose_window()
    OutcomeWriter(site.location, window).write_rows([create_row(0), create_row(1)], table_name="gradients")
    write_day(site, accumulator, [create_row(0)], window)
    with pytest.raises(InputError, match="files beside its summed part"):
        site.read_totals(window)
    changed_plan = replace(PLAN, queries=(replace(PLAN.queries[0], clip_norm=3), *PLAN.queries[1:]))
    totals = site.read_totals(window, changed_plan, is_unattended=True)
    assert totals.payloads == compute_file_payloads([create_row(0)]) | {"contracts": bytes(8)}
    assert totals.diagnostics.causes == {"unsummed_file": 1, "unsummed_query": 1}
    with pytest.raises(InputError, match="another definition"):
        site.read_totals(write_day(site, accumulator, [create_row(0)]), changed_plan)


def test_certificates_of_a_trainer_and_of_other_roles_are_not_interchangeable(site, accumulator):
    def replace_tls(source_file, role):
        config = tomllib.loads(source_file.read_text())
        config["tls"] |= {
            "certificate_file": f"{role}/tls/certificate.pem",
            "key_file": f"{role}/tls/key.pem",
        }
        (path := source_file.with_name(f"as-{role}.toml")).write_text(tomli_w.dumps(config))
        return path

    with pytest.raises(AuthorizationError, match="role trainer"):
        AccumulatorClient(replace_tls(accumulator.trainer_file, "auditor"), TODAY).find_missing_units(["c-0"])
    window = write_day(site, accumulator, [create_row(0)], TODAY - datetime.timedelta(days=20))
    for role in ("trainer", "accumulator"):
        config_file = replace_tls(site.cluster.get_config("releaser"), role)
        result = run_cli(
            "release",
            site.location,
            "--window",
            window,
            "--config",
            config_file,
            "--json",
            expected_exit_code=2,
        )
        assert result.json["error"]["code"] == "forbidden"


def list_child_ids(process_id):
    paths = Path(f"/proc/{process_id}/task").glob("*/children")
    return [int(text) for path in paths for text in path.read_text().split()]


def test_client_survives_reloads_and_killed_relays_and_no_relay_outlives_the_accumulator(site):
    def is_running(process_id):
        with contextlib.suppress(OSError):
            return " Z " not in Path(f"/proc/{process_id}/stat").read_text()

    window = choose_window()
    with site.run_accumulator() as accumulator, accumulator.create_client(window) as client:
        assert client.add_row(create_row(0))
        accumulator.process.send_signal(signal.SIGHUP)
        wait_until(lambda: accumulator.monitor.list_messages("reloaded certificates"))
        assert client.add_row(create_row(1))
        [parent_id] = list_child_ids(accumulator.process.pid)
        os.killpg(parent_id, signal.SIGKILL)
        assert client.add_row(create_row(2))
        client.flush()
        [parent_id] = list_child_ids(accumulator.process.pid)
        process_ids = [parent_id, *list_child_ids(parent_id)]
        accumulator.kill_process()
        wait_until(lambda: not any(map(is_running, process_ids)), 20)
    site.seal_day(window)
    assert site.read_totals(window).payloads == compute_file_payloads(map(create_row, range(3)))


@pytest.mark.parametrize("is_delivered", [False, True])
def test_row_whose_connection_breaks_counts_once_and_as_its_own(site, accumulator, is_delivered):
    def break_once(connection, method, path, body, headers):
        if not is_broken.is_set():
            is_broken.set()
            send_request(connection, method, path, body if is_delivered else body[:-1], headers)
            if is_delivered:
                connection.getresponse().read()
            raise ConnectionResetError
        send_request(connection, method, path, body, headers)

    window, send_request, is_broken = choose_window(), http.client.HTTPSConnection.request, threading.Event()
    with accumulator.create_client(window) as client:
        client.find_missing_units(["c-0"])
        with mock.patch.object(http.client.HTTPSConnection, "request", break_once):
            assert client.add_row(create_row(0)) and is_broken.is_set()
    site.seal_day(window)
    assert site.read_totals(window).payloads == compute_file_payloads([create_row(0)])


@pytest.mark.parametrize(
    ("path", "body", "headers", "status"),
    [
        ("/v1/other", b"", {}, 404),
        ("/v1/add-row", b"\xc1", {}, 400),
        ("/v1/add-row", b"", {"content-length": "-1"}, 400),
        ("/v1/flush", b"", {"egressgate-message-bytes": "5"}, 400),
        ("/v1/flush", b"", {"egressgate-message-bytes": str(2**40)}, 400),
        ("/v1/flush", b"\x81\xa6sum_id\xa1a", {}, 410),
    ],
)
def test_malformed_request_gets_an_error(accumulator, path, body, headers, status):
    config = load_config(accumulator.trainer_file, TrainerConfig)
    connection = http.client.HTTPSConnection(*config.get_address(), context=create_client_context(config.tls))
    with contextlib.closing(connection):
        connection.request("POST", path, body, headers)
        assert connection.getresponse().status == status


def test_unknown_table_is_refused(accumulator):
    with pytest.raises(InputError, match="not in summed_tables"):
        AccumulatorClient(accumulator.trainer_file, TODAY, "gradient").find_missing_units(["c-0"])


def test_cluster_runs_the_accumulator_and_the_release_has_its_totals(cluster, tmp_path):
    name, window, directory = f"{SITE}-accumulator", TODAY - datetime.timedelta(days=1), tmp_path / "outcomes"
    cluster.run_as("owner", "policy", "set-budget", "--epsilon", "1e6", "--runs-per-period", 2, "--yes")
    approve_plan(cluster, tmp_path, clip_norm=200)
    add_accumulator(cluster, directory)
    run_cli("cluster", "start", name, "--dir", cluster.directory)
    gradient = {"lora_a": np.ones((8, 700), np.float32), "lora_b": np.full((701, 7), -1, np.float32)}
    with AccumulatorClient(cluster.get_config("trainer"), window, table_name="gradients") as client:
        for unit in client.find_missing_units(range(50)):
            client.add_row({"contract_id": unit, "gradient": gradient})
    OutcomeWriter(directory, window).mark_complete(base_version=None)
    [release] = cluster.run_as("releaser", "release", directory, "--window", window)["releases"]
    cluster.run_as("auditor", "audit", "show", release["index"], "--tensors", tmp_path / "sum")
    sums = load_file(tmp_path / "sum")
    assert np.allclose(sums["lora_a"], 50, atol=3) and np.allclose(sums["lora_b"], -50, atol=3)
    assert cluster.run_as("owner", "site", "doctor")["ok"]
    assert cluster.run_as("trainer", "site", "doctor")["ok"]
    assert len(cluster.run_as("owner", "site", "renew-certificates")["certificate_files"]) == 8
    assert RunningCluster(cluster.directory).get_node(name).pid
    run_cli("cluster", "down", "--dir", cluster.directory)
    assert RunningCluster(cluster.directory).get_node(name).pid is None


def test_scheduled_releaser_sends_a_day_whatever_its_summed_table_holds(cluster, tmp_path):
    approve_plan(cluster, tmp_path)
    add_accumulator(cluster, tmp_path / "outcomes")
    site, windows = (
        AccumulatorSite(cluster, tmp_path / "outcomes"),
        [TODAY - datetime.timedelta(days) for days in (1, 2, 3)],
    )
    with site.run_accumulator() as accumulator:
        write_day(site, accumulator, [create_row(0)], windows[0])
        approve_plan(cluster, tmp_path, clip_norm=999)
        (table := get_part(site, windows[1]).parent).mkdir(parents=True)
        (table / "rows.csv").write_text("no,header\n")
        write_day(site, accumulator, [create_row(0)], windows[1])
        write_day(site, accumulator, [], windows[2])
    with run_releaser(cluster, directory=site.location, ambiguous_rows="never") as releaser:
        wait_until(lambda: releaser.read_metrics()["releaser_days_logged_total"] == 3)
        metrics = releaser.read_metrics()
    assert metrics['releaser_skipped_total{cause="unsummed_file"}'] == 1
    assert metrics['releaser_skipped_total{cause="unsummed_query"}'] == 1


def test_only_a_new_definition_starts_the_window_again(cluster, tmp_path):
    approve_plan(cluster, tmp_path)
    add_accumulator(cluster, tmp_path / "outcomes")
    site, wednesday = AccumulatorSite(cluster, tmp_path / "outcomes"), datetime.date(2030, 2, 6)
    with site.run_accumulator() as accumulator:
        client = accumulator.create_client(TODAY)
        client.add_row(create_row(0))
        assert "accumulator" not in approve_plan(cluster, tmp_path, name="renamed").stderr
        assert client.find_missing_units(["c-0"]) == []
        client.flush()
        assert "starts each open window again" in approve_plan(cluster, tmp_path, clip_norm=7).stderr
        with pytest.raises(UnavailableError, match="change of the plan"):
            client.find_missing_units(["c-0"])
        assert client.find_missing_units(["c-0"]) == ["c-0"]
        client.add_row(create_row(0))
        client.flush()
        site.seal_day(TODAY)
        query = Query(
            name="a", kind="vector_sum", table="gradients", column="gradient", tensors=SHAPES, clip_norm=7
        )
        plan = Plan(privacy_unit="contract_id", queries=(query,))
        assert site.read_totals(TODAY, plan).payloads == compute_file_payloads([create_row(0)], plan)

        approve_plan(cluster, tmp_path, cadence="week")
        with accumulator.create_client(wednesday) as client:
            client.add_row(create_row(0))
        assert get_part(site, datetime.date(2030, 2, 10)).exists() and not get_part(site, wednesday).exists()

        # Trainers carry on under the last known plan.
        cluster.kill_nodes(*cluster.list_members(f"{SITE}-gate"))
        with accumulator.create_client(wednesday) as client:
            assert client.add_row(create_row(1))


def test_repeated_setup_keeps_the_keys_and_copies_the_settings(cluster, tmp_path):
    releaser_file = cluster.get_config("releaser")
    node_file = releaser_file.parent / "accumulator/node.toml"
    releaser_file.write_text(f'# A comment.\nunit_matching = "exact"\n{releaser_file.read_text()}')
    add_accumulator(cluster, tmp_path, "--table", "A", "--table", "b")
    releaser, unit_key = (
        tomllib.loads(releaser_file.read_text()),
        (node_file.parent / "keys/unit-hash.key").read_text(),
    )
    assert (releaser["summed_tables"], releaser["unit_matching"]) == (["a", "b"], "exact")
    releaser_file.write_text(f'unit_type = "integer"\n{releaser_file.read_text()}')
    checks = cluster.run_as("owner", "site", "doctor", expected_exit_code=1)["checks"]
    assert any("unit_type differs" in check["detail"] for check in checks)
    setup = add_accumulator(cluster, tmp_path)
    assert tomllib.loads(releaser_file.read_text()) == releaser | {"unit_type": "integer"}
    assert "# A comment." in releaser_file.read_text()
    assert (releaser_file.parent / "owner/unit-hash.key").read_text() == unit_key
    assert tomllib.loads(node_file.read_text())["unit_type"] == "integer"
    assert tomllib.loads(cluster.get_config("trainer").read_text())["accumulator_url"] == setup["url"]
    # The node's directory refers to no file outside itself.
    copy = shutil.move(node_file.parent, tmp_path / "machine")
    assert (
        run_cli("site", "doctor", "--config", f"{copy}/node.toml", "--json", expected_exit_code=1).json[
            "checks"
        ][0]["status"]
        == "ok"
    )
    gate_address = cluster.get_node(f"{SITE}-gate-0").url.removeprefix("https://")
    error = cluster.run_as(
        "owner", "site", "add-accumulator", gate_address, "--directory", tmp_path, expected_exit_code=2
    )
    assert "both need" in error["error"]["message"]
