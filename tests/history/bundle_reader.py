"""Replays the site log of an evidence bundle with its payload files, by docs/audit-formats.md."""

import base64
import json
from collections import defaultdict
from pathlib import Path

from tests.history.events import Anchor
from tests.history.formats import parse_checkpoint
from tests.history.site_log import SiteLog, convert_to_date
from tests.history.violations import Kind, ViolationList


def replay_bundle(path: Path, anchor: Anchor, violations: ViolationList) -> list[SiteLog]:
    """Return a log for each generation. A release whose file the bundle omits has an empty payload."""
    generations, leaves = [], []
    files: dict[int, dict[int, bytes]] = defaultdict(lambda: defaultdict(bytes))  # By generation and index.
    for record in map(json.loads, path.read_bytes().splitlines()):
        if record["type"] == "leaf":
            entry = json.dumps(record["entry"], separators=(",", ":"), ensure_ascii=False)
            leaves.append((entry.encode(), base64.b64decode(record["payload"])))
        elif record["type"] == "checkpoint":
            generations.append((record["generation"], leaves, parse_checkpoint(record["note"])))
            leaves = []
        elif record["type"] == "payload-chunk":
            files[record["generation"]][record["index"]] += base64.b64decode(record["data"])
    logs = []
    for generation, leaves, checkpoint in generations:
        logs.append(log := SiteLog(anchor, leaves, violations, files[generation]))
        if not (log.tree.has_prefix(len(leaves), checkpoint.root) and log.is_witnessed(checkpoint)):
            violations.add(Kind.FORK, f"no witnessed checkpoint covers generation {generation} of the bundle")
    for release in (release for log in logs for release in log.releases if release.lacks_inline_payload):
        today = convert_to_date(json.loads(logs[-1].leaves[-1][0])["time"])
        if not any(log.is_erased(release.entry, today) for log in logs[release.generation :]):
            violations.add(Kind.LOST, f"entry {release.index} lacks its payload, which nothing has erased")
    return logs
