"""What crosses the boundary depends on the input only through the noised values."""

import csv
import json
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from egressgate.privacy.plan import decode_plan
from egressgate.releaser.totals import compute_totals
from tests.faults.scenario import Scenario, get_statuses
from tests.history.events import inflate_body
from tests.history.formats import decode_canonical
from tests.history.proxy import ProxiedRequest
from tests.history.schema import DeliverRequest, ReleaseEntry
from tests.support.cluster import SITE


def test_outbound_entries_are_the_same_for_empty_tiny_zero_malformed_and_large_inputs(
    create_scenario: Callable[..., Scenario], tmp_path: Path
) -> None:
    scenario = create_scenario(site_count=1)
    clients = scenario.clients[SITE]
    canary = clients.secrets[0].canaries[0]
    row = ["indemnity", 1.0, json.dumps([0.1, 0.2, 0.3])]
    inputs = [
        *([[f"c{index}", *row] for index in range(unit_count)] for unit_count in (0, 1, 2, 20_000)),
        [["c0", "indemnity", 0.0, "[0, 0, 0]"]],
        [[canary, canary, canary, canary], ["c1", "", "nan", "[1e38, 1e38, 1e38]"]],
    ]
    leaves: dict[bytes, bytes] = {}

    async def capture_leaves(request: ProxiedRequest) -> bool:
        if request.path == "/v1/deliver":
            body = inflate_body(request.message.parse_headers(), request.message.body)
            leaves.update(msgspec.msgpack.decode(body, type=DeliverRequest).leaves)
        return True

    scenario.wait_for_delivery()
    scenario.proxy.interceptors.append(capture_leaves)
    replay_digests: list[str] = []
    shapes, plan = [], scenario.loop.run_task(clients.releaser.fetch_plan())
    # The attended path refuses the malformed input, which is the last.
    for rows, is_unattended in [*((rows, False) for rows in inputs[:-1]), *((rows, True) for rows in inputs)]:
        with (tmp_path / "outcomes.csv").open("w", newline="") as file:
            csv.writer(file).writerows([["contract_id", "clause_type", "minutes", "update"], *rows])
        invoked_at, window = time.time(), scenario.take_batch(40).window
        if is_unattended:  # These are the two steps of `releaser serve`.
            totals = compute_totals(decode_plan(plan), tmp_path / "outcomes.csv", is_unattended=True)
            report = scenario.loop.run_task(clients.releaser.submit_totals(plan, totals.payloads, window))
        else:
            report = scenario.loop.run_task(clients.releaser.release(tmp_path / "outcomes.csv", window))
        scenario.recorder.record_release(invoked_at, msgspec.to_builtins(report))
        assert get_statuses(report) == {"delivered"}
        entries = [(decode_canonical(entry, ReleaseEntry), len(payload)) for entry, payload in leaves.items()]
        variable_fields = {"time": 0, "window": None, "payload_sha256": None, "replay_sha256": None}
        replay_digests += [entry.replay_sha256 for entry, _ in entries]
        shapes.append([(msgspec.structs.replace(entry, **variable_fields), size) for entry, size in entries])
        leaves.clear()
    assert len(shapes[0]) == 40 and all(shape == shapes[0] for shape in shapes)
    # Equal inputs repeat no digest, and no bit is constant for an input (by chance: below 1 in 10^8).
    # unit/gate/test_format_4_gate.py fixes the gate's randomness, and finds equal digests for other totals.
    assert len(set(replay_digests)) == 40 * len(shapes)
    for start in range(0, len(replay_digests), 40):
        numbers = [int(digest, 16) for digest in replay_digests[start : start + 40]]
        assert all({number >> bit & 1 for number in numbers} == {0, 1} for bit in range(256))
    scenario.verify_history()
