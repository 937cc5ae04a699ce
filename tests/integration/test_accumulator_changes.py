"""Trainers continue while the site's plan, its addresses or other trainers change around the accumulator."""

import contextlib
import datetime
import http.client
import tomllib

import msgspec
import numpy as np
import pytest

from egressgate.cluster.ports import allocate_ports
from egressgate.errors import UnavailableError
from egressgate.privacy.plan import Plan, Query
from egressgate.releaser import AccumulatorClient, OutcomeWriter, compute_totals
from egressgate.releaser.accumulator import messages
from egressgate.releaser.accumulator.config import TrainerConfig
from egressgate.releaser.accumulator.connection import TrainerConnection
from egressgate.releaser.accumulator.timing import CONNECTION_TIMEOUT_SECONDS
from egressgate.releaser.options import SummedTables
from egressgate.releaser.parts.tensor_format import CellLayout
from egressgate.tlog.keys import KeyType, generate_signing_key
from egressgate.transport.config import load_config
from egressgate.transport.tls import create_client_context
from tests.support.accumulator import AccumulatorSite, add_accumulator, choose_window
from tests.support.cluster import SITE, run_cli

WEDNESDAY, SUNDAY = datetime.date(2030, 2, 6), datetime.date(2030, 2, 10)
VALUE_COUNTS = {"gradients": 2**25, "probes": 10}  # By table.
COUNT_PLAN = Plan(
    privacy_unit="contract_id",
    queries=(Query(name="contracts", kind="count", table="gradients", clip_norm=1),),
)
COUNT_PLAN_TOML = """privacy_unit = "contract_id"
[[query]]
name = "contracts"
kind = "count"
table = "gradients"
clip_norm = 1
cadence = "{cadence}"
"""


def approve_cadence(cluster, tmp_path, cadence):
    (plan_file := tmp_path / "plan.toml").write_text(COUNT_PLAN_TOML.format(cadence=cadence))
    return run_cli("policy", "approve-plan", plan_file, "--yes", "--config", cluster.get_config("owner"))


def test_flush_confirms_no_row_in_the_directory_of_the_former_cadence(cluster, tmp_path):
    """The gate releases neither Wednesday under the weekly plan, nor that Sunday under the daily one."""
    approve_cadence(cluster, tmp_path, "day")
    add_accumulator(cluster, tmp_path / "outcomes")
    site = AccumulatorSite(cluster, tmp_path / "outcomes")
    with site.run_accumulator() as accumulator:
        for week_index, (cadence, expected_window) in enumerate([("week", SUNDAY), ("day", WEDNESDAY)]):
            offset = datetime.timedelta(weeks=week_index)
            with accumulator.create_client(WEDNESDAY + offset) as client:
                assert client.add_row({"contract_id": "a"})
                assert "change between daily and weekly" in approve_cadence(cluster, tmp_path, cadence).stderr
                with pytest.raises(UnavailableError, match="change of the plan"):
                    client.flush()
                assert client.find_missing_units(["a"]) == ["a"]
                assert client.add_row({"contract_id": "a"})
            site.seal_day(expected_window + offset)
            totals = site.read_totals(expected_window + offset, COUNT_PLAN)
            assert totals.diagnostics.queries["contracts"].unit_count == 1


def test_node_move_changes_the_gate_urls_of_the_accumulator(cluster, tmp_path):
    add_accumulator(cluster, tmp_path / "outcomes")
    address, node_file = f"127.0.0.1:{allocate_ports(1)[0]}", "accumulator/node.toml"
    cluster.kill_nodes(f"{SITE}-gate-2")
    move = cluster.run_as("owner", "node", "move", "gate-2", address, "--disk-destroyed")
    assert any(path.endswith(node_file) for path in move["changed_files"])
    config = tomllib.loads((cluster.get_config("owner").parent / node_file).read_text())
    assert config["gate_urls"][2] == f"https://{address}"


def test_file_of_an_unknown_format_in_a_summed_table_holds_back_no_day(tmp_path):
    (table_directory := tmp_path / f"{SUNDAY}/_tables/gradients").mkdir(parents=True)
    (table_directory / "rows.avro").write_bytes(b"Obj\x01")
    OutcomeWriter(tmp_path, SUNDAY).mark_complete()
    key = generate_signing_key("site/accumulator", KeyType.ED25519).verifier
    totals = compute_totals(
        COUNT_PLAN,
        tmp_path,
        unit_matching="normalized",
        is_unattended=True,
        summed_tables=SummedTables("site", ("gradients",), key.encode()),
        window=SUNDAY,
    )
    assert totals.diagnostics.causes == {"unsummed_file": 1}


@contextlib.contextmanager
def stall_upload(trainer_file, window, value_count):
    """Send a quarter of a float64 row. That exceeds the sockets' buffers, so the row has its own by then."""
    config = load_config(trainer_file, TrainerConfig)
    open_request = messages.OpenRequest(window=window, table="gradients", unit_records=[])
    with contextlib.closing(TrainerConnection(config, 60)) as connection:
        sum_id = connection.call_endpoint(messages.OPEN_PATH, open_request, messages.OpenReply).sum_id
    layout = CellLayout("gradient", "float64", value_count, None)
    message = msgspec.msgpack.encode(
        messages.AddRowRequest(sum_id=sum_id, row_id=bytes(8), line=b"{}", cells=[layout], omitted_tensors={})
    )
    headers = {
        "content-length": str(len(message) + layout.size_bytes),
        messages.MESSAGE_SIZE_HEADER: str(len(message)),
    }
    context = create_client_context(config.tls)
    with contextlib.closing(http.client.HTTPSConnection(*config.get_address(), context=context)) as upload:
        upload.request("POST", messages.ADD_ROW_PATH, [message, bytes(layout.size_bytes // 4)], headers)
        yield


@pytest.fixture(scope="module")
def wide_accumulator(create_module_cluster, tmp_path_factory):
    queries = tuple(
        Query(
            name=table,
            kind="vector_sum",
            table=table,
            column="gradient",
            dimension=value_count,
            encoding="int8",
            clip_norm=1,
        )
        for table, value_count in VALUE_COUNTS.items()
    )
    cluster = create_module_cluster(plan=Plan(privacy_unit="contract_id", queries=queries))
    directory = tmp_path_factory.mktemp("outcomes")
    add_accumulator(cluster, directory, "--table", "gradients", "--table", "probes")
    with AccumulatorSite(cluster, directory).run_accumulator() as accumulator:
        yield accumulator


def add_row_beside_stalled_uploads(trainer_file, table, stalled_count, timeout_seconds):
    """`timeout_seconds` must end before the accumulator closes the stalled connections."""
    window = choose_window()
    with contextlib.ExitStack() as stack:
        for _ in range(stalled_count):
            stack.enter_context(stall_upload(trainer_file, window, VALUE_COUNTS["gradients"]))
        client = AccumulatorClient(trainer_file, window, table, timeout_seconds=timeout_seconds)
        stack.callback(client.close)
        return client.add_row({"contract_id": "a", "gradient": np.zeros(VALUE_COUNTS[table])})


@pytest.mark.parametrize("table", VALUE_COUNTS)
def test_stalled_upload_blocks_no_row_of_its_own_table_or_of_another(wide_accumulator, table):
    trainer_file = wide_accumulator.trainer_file
    assert add_row_beside_stalled_uploads(trainer_file, table, 1, 0.8 * CONNECTION_TIMEOUT_SECONDS)


def test_two_stalled_uploads_block_no_row(wide_accumulator):
    assert add_row_beside_stalled_uploads(
        wide_accumulator.trainer_file, "gradients", 2, 0.5 * CONNECTION_TIMEOUT_SECONDS
    )
