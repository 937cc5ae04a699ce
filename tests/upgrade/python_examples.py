"""The Python examples in the docs of 0.6.0. It runs in a local cluster's directory, and prints JSON."""

import asyncio
import datetime
import json
from pathlib import Path
from typing import Any

import pyarrow as pa
import safetensors.numpy

from egressgate.aggregator import (
    Recipe,
    describe_version,
    fetch_fleet_status,
    list_versions,
    merge_releases,
    recompute_version,
    run_operation,
)
from egressgate.audit import AuditorConfig, open_auditor
from egressgate.privacy.plan import decode_plan
from egressgate.releaser import OutcomeWriter, ReleaseClient, compute_totals, release_outcomes
from egressgate.transport.config import load_config

RELEASER_FILE, OPERATOR_FILE = "sites/site-0000/releaser.toml", Path("vendor/operator.toml")
WINDOWS = [datetime.date(2030, 2, day) for day in (1, 2, 3)]
DAY_DIRECTORY = f"days/{WINDOWS[0]}"


def list_attributes(value: Any) -> dict[str, None]:
    return dict.fromkeys(name for name in dir(value) if not name.startswith("_"))


async def use_clients(results: dict[str, Any]) -> None:
    async with ReleaseClient.from_config_file(RELEASER_FILE) as client:
        results["dry_run"] = await client.dry_run(DAY_DIRECTORY, WINDOWS[1])
        report = await client.release(DAY_DIRECTORY, WINDOWS[1], query_names=["tasks"], wait_for="logged")
        results["release"] = report.releases[0]
        encoded_plan = await client.fetch_plan()
        plan = decode_plan(encoded_plan)
        await client.announce_release(encoded_plan, WINDOWS[2], query_names=["tasks"], min_value_count=1)
        results["totals"] = totals = compute_totals(plan, DAY_DIRECTORY, ["tasks"], 1)
        results["submitted"] = await client.submit_totals(encoded_plan, totals.payloads, WINDOWS[2])
    results["weights"] = safetensors.numpy.load_file("model.safetensors")[plan.definition_digests["update"]]
    async with open_auditor(load_config(Path("sites/site-0000/auditor.toml"), AuditorConfig)) as auditor:
        results["audit"] = await auditor.run_audit()
        results["row"] = results["audit"].releases[0]
        results["poll"] = await auditor.poll()


if __name__ == "__main__":
    writer = OutcomeWriter("days", WINDOWS[0])
    writer.write_rows([{"contract_id": "c-17", "verdict": "accepted", "update": None}])
    writer.write_table(pa.table({"contract_id": ["c-18"], "update": [[1.0, 2.0]]}), name="batch-0042")
    writer.write_rows([{"contract_id": "c-19", "update": [1.0, 2.0]}])
    writer.mark_complete(base_version=1)
    results: dict[str, Any] = {"report": release_outcomes(RELEASER_FILE, "outcomes.jsonl", WINDOWS[0])}
    asyncio.run(use_clients(results))
    recipe = Recipe(learning_rate=0.5)
    results["merge"] = run_operation(
        OPERATOR_FILE, lambda session: merge_releases(session, "2030-w07", recipe)
    )
    results["versions"] = run_operation(OPERATOR_FILE, list_versions)
    results["version"] = run_operation(OPERATOR_FILE, lambda session: describe_version(session, 1))
    results["recomputed"] = run_operation(OPERATOR_FILE, lambda session: recompute_version(session, 1))
    results["fleet"] = run_operation(OPERATOR_FILE, lambda session: fetch_fleet_status(session, WINDOWS[0]))
    print(json.dumps({name: list_attributes(value) for name, value in results.items()}))
