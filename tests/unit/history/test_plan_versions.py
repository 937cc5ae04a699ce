"""The checker reads plans of version 2, and agrees with the product about their payloads."""

import datetime

import msgspec
import numpy as np
import pytest

from egressgate.privacy.block_encoding import decode_blocks, encode_blocks
from tests.history import schema
from tests.history.formats import compute_digest
from tests.history.plans import PlanQuery
from tests.history.site_log import SiteLog
from tests.history.violations import ViolationList
from tests.unit.history.signing import LogBuilder
from tests.unit.history.synthetic_site import SyntheticSite

QUERY = {
    "name": "a",
    "clip_norm": 1.0,
    "tensors": {"x": [3, 100]},
    "table": "t",
    "encoding": "int8",
    "cadence": "week",
}


@pytest.mark.parametrize("encoding", ["int8", "int16"])
@pytest.mark.parametrize("value_count", [1, 256, 600])
def test_payload_decodes_as_in_the_product(encoding: str, value_count: int) -> None:
    payload = encode_blocks(np.arange(-300, value_count - 300) ** 5, encoding)
    query = PlanQuery("a", 1.0, dimension=value_count, encoding=encoding)
    assert query.decode_payload(payload) == decode_blocks(payload, value_count, encoding).tolist()


@pytest.mark.parametrize(
    ("changes", "detail"),
    [
        ({}, None),
        ({"log_format": 2}, "precedes the activation of format 3"),
        ({"version": 1}, "plans of version 1 lack"),
        ({"size_bytes": 300}, "not the plan's size"),
        ({"days_before_sunday": 1}, "is not a Sunday"),
        ({"day_count": 6}, "has first_window"),
    ],
)
def test_weekly_release_with_tensors(changes: dict[str, int], detail: str | None) -> None:
    site = SyntheticSite("site-0000", 0, LogBuilder("vendor.example/models", None).anchor)
    plan = msgspec.json.encode({"queries": [QUERY], "version": changes.get("version", 2)})
    digest = site.append_command(schema.ActivateFormat(changes.get("log_format", 3)))
    fields = {} if "log_format" in changes else {"previous_sha256": digest, "expires_at": site.time + 60}
    site.append_command(schema.ApprovePlan(compute_digest(plan)), plan, **fields)
    window = site.window - datetime.timedelta(site.window.isoweekday() + changes.get("days_before_sunday", 0))
    first_window = window - datetime.timedelta(changes.get("day_count", 7) - 1)
    entry_fields = window, "a", compute_digest(plan), 10**8, 2**40, None, first_window
    site.append_entry(schema.ReleaseEntry, *entry_fields, payload=bytes(changes.get("size_bytes", 302)))
    SiteLog(site.anchor, site.leaves, violations := ViolationList(site.site))
    details = [violation.detail for violation in violations.items]
    assert detail in details[0] if detail else details == []
