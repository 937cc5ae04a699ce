"""Judges a finished run: everything that the recorder and the clients saw, against the final logs.

Trees, quorums and spend are recomputed here, so that a defect in the product's verifiers cannot hide itself.
"""

import hashlib
import itertools
import math
import operator
from collections import Counter
from collections.abc import Sequence

import msgspec

from egressgate.ledger.log_state import Leaf
from egressgate.ledger.roster import CLOCK_TOLERANCE_SECONDS
from egressgate.lineage.version_payload import VersionPayload
from egressgate.privacy.accounting import compute_rho_cap
from egressgate.privacy.payload import decode_grid_values
from egressgate.tlog.note import parse_note, verify_signatures
from tests.simulation.outcome import ViolationError
from tests.simulation.system.clients import ClientHistory
from tests.simulation.system.deployment import Deployment, LogGroup
from tests.simulation.system.recorder import Recorder, parse_claim

SECONDS_PER_WEEK = 7 * 86_400
FIRST_MONDAY_SECONDS = 4 * 86_400


def require(condition: object, check: str, detail: str) -> None:
    if not condition:
        raise ViolationError(check, detail)


def compute_week(time_seconds: int) -> int:
    return (time_seconds - FIRST_MONDAY_SECONDS) // SECONDS_PER_WEEK


def compute_root(entries: Sequence[bytes]) -> bytes:
    """The RFC 6962 tree hash."""
    if len(entries) <= 1:
        return hashlib.sha256(b"\0" + entries[0] if entries else b"").digest()
    split = 1 << (len(entries) - 1).bit_length() - 1
    return hashlib.sha256(b"\1" + compute_root(entries[:split]) + compute_root(entries[split:])).digest()


def check_log(group: LogGroup, entries: list[bytes], recorder: Recorder) -> None:
    """P1 and P3: every signed tree was on a majority of disks before it left, and is a prefix of the log."""
    sync_times = [recorder.find_majority_sync_time(group.hosts, entry) for entry in entries]
    for claim, sent_seconds in recorder.signed_trees.items():
        if claim.origin == group.origin:
            require(compute_root(entries[: claim.size]) == claim.root, "P3-fork", f"{claim} is not a prefix")
            is_durable = max(sync_times[: claim.size]) <= sent_seconds
            require(is_durable, "P1-signed-before-commit", f"{claim} left before a majority had synced it")
            log_time = msgspec.json.decode(entries[claim.size - 1])["time"]
            is_early = log_time > recorder.true_times[claim] + CLOCK_TOLERANCE_SECONDS
            require(not is_early, "P2-time-ahead", f"{claim} has the future time {log_time}")
    for note in recorder.acknowledged_notes:
        if parse_claim(note).origin == group.origin:
            require(is_witnessed(group, note), "P1-unwitnessed-acknowledgement", f"{note!r} lacks a quorum")


def is_witnessed(group: LogGroup, note: bytes) -> bool:
    parsed = parse_note(note)
    return any(
        2 * len(verify_signatures(parsed, roster.list_replica_keys())) > len(group.hosts)
        and len(verify_signatures(parsed, roster.list_witness_keys())) >= 3
        for roster in group.chain.rosters
    )


def check_deliveries(deployment: Deployment, site: LogGroup, leaves: list[Leaf], recorder: Recorder) -> None:
    """P1 and P7: only logged leaves left, and each receipt was true when it was signed and still is."""
    for (origin, index, entry, payload), sent_seconds in recorder.sent_leaves.items():
        if origin == site.origin:
            require(leaves[index : index + 1] == [Leaf(entry, payload)], "P1-unlogged-send", f"{entry!r}")
            is_durable = recorder.find_majority_sync_time(site.hosts, entry) <= sent_seconds
            require(is_durable, "P1-sent-before-commit", f"leaf {index} left before a majority had synced it")
    entries = [leaf.entry for leaf in leaves]
    sync_times = [recorder.find_majority_sync_time(deployment.shard_hosts, entry) for entry in entries]
    for claim, signed_seconds in recorder.receipts.items():
        if claim.origin == site.origin:
            require(compute_root(entries[: claim.size]) == claim.root, "P3-fork", f"receipt {claim}")
            is_durable = max(sync_times[: claim.size]) <= signed_seconds
            require(is_durable, "P7-early-receipt", f"{claim} was signed before a majority had synced it")


def check_ledger(deployment: Deployment, leaves: list[Leaf]) -> None:
    """P2: each key is charged once, for totals with their own noise, within the cap of its calendar week."""
    keys: set[tuple[str, str]] = set()
    used_draws: set[tuple[int, ...]] = set()
    spend: Counter[int] = Counter()
    rho_cap, is_paused, previous_time = 0, False, 0
    for index, leaf in enumerate(leaves):
        entry = msgspec.json.decode(leaf.entry)
        require(entry["time"] >= previous_time, "P2-time-decreased", f"at entry {index}")
        previous_time = entry["time"]
        if entry["type"] == "command":
            action = msgspec.json.decode(entry["command"].split("\n")[1])["action"]
            is_paused = {"pause": True, "resume": False}.get(action["type"], is_paused)
            if action["type"] == "set-budget":
                rho_cap = compute_rho_cap(action["epsilon"], action["delta"])
        elif entry["type"] == "stop":
            is_paused = True
        elif entry["type"] == "release":
            key, week = (
                (entry["window"], entry["query"]),
                compute_week(entry["time"]),
            )
            require(key not in keys, "P2-charged-twice", f"{key} is logged again at entry {index}")
            keys.add(key)
            spend[week] += entry["rho"]
            require(spend[week] <= rho_cap, "P2-over-cap", f"entry {index} brings the spend to {spend[week]}")
            require(not is_paused, "P2-released-while-paused", f"at entry {index}")
            is_bound = "file" in entry or hashlib.sha256(leaf.payload).hexdigest() == entry["payload_sha256"]
            require(is_bound, "P3-acknowledged-entry-lost", f"entry {index} has another payload")
            draw = find_draw(
                deployment, key, leaf.payload or deployment.file_payloads[entry["payload_sha256"]]
            )
            sigma = deployment.sigmas_by_draw.get(draw)
            require(
                sigma == entry["grid_sigma"], "P1-not-noised", f"entry {index} has noise of sigma {sigma}"
            )
            require(draw not in used_draws, "P2-noise-used-twice", f"at entry {index}")
            used_draws.add(draw)


def find_draw(deployment: Deployment, key: tuple[str, str], payload: bytes) -> tuple[int, ...]:
    """Return the draw that `payload` adds to some totals that were submitted for `key`, or an empty tuple."""
    for totals in deployment.submitted_totals[key]:
        draw = tuple(map(operator.sub, decode_grid_values(payload), decode_grid_values(totals)))
        if len(payload) == len(totals) and draw in deployment.sigmas_by_draw:
            return draw
    return ()


def check_acknowledgements(site: LogGroup, leaves: list[Leaf], history: ClientHistory) -> None:
    """P3: nothing that a client was told is logged has disappeared or changed."""
    for index, payload_sha256 in history.releases[site.name]:
        is_kept = (
            index < len(leaves)
            and msgspec.json.decode(leaves[index].entry)["payload_sha256"] == payload_sha256
        )
        require(is_kept, "P3-acknowledged-entry-lost", f"release {index} of {site.name}")
    for index, entry in history.entries[site.name]:
        is_kept = index < len(leaves) and leaves[index].entry == entry
        require(is_kept, "P3-acknowledged-entry-lost", f"entry {index} of {site.name}")


def check_stops(site: LogGroup, leaves: list[Leaf], recorder: Recorder, history: ClientHistory) -> None:
    """No release commits after an acknowledged stop, until a resume that was signed after it is logged."""
    resume_signed_seconds = -math.inf
    for index, leaf in enumerate(leaves):
        entry = msgspec.json.decode(leaf.entry)
        if entry["type"] == "command":
            if msgspec.json.decode(entry["command"].split("\n")[1])["action"]["type"] == "resume":
                resume_signed_seconds = history.signing_times[entry["command"]]
        elif entry["type"] == "release":
            committed_seconds = recorder.find_majority_sync_time(site.hosts, leaf.entry)
            for start_seconds, acknowledged_seconds in history.stops[site.name]:
                is_allowed = (
                    committed_seconds <= acknowledged_seconds or resume_signed_seconds >= start_seconds
                )
                require(is_allowed, "released-after-stop", f"entry {index} of {site.name}")


def check_versions(versions: list[VersionPayload], history: ClientHistory) -> None:
    """P4: each acknowledged label names one version, which never changed."""
    labels = [msgspec.json.decode(version.manifest)["label"] for version in versions]
    require(len(set(labels)) == len(labels), "P4-label-reused", f"{labels}")
    digests = [hashlib.sha256(version.manifest).hexdigest() for version in versions]
    for result, _ in history.merges:
        is_kept = digests[result.version - 1 : result.version] == [result.manifest_sha256]
        require(is_kept, "P4-acknowledged-version-lost", f"version {result.version}")


def check_usage(
    deployment: Deployment,
    site: LogGroup,
    leaves: list[Leaf],
    versions: list[VersionPayload],
    recorder: Recorder,
    history: ClientHistory,
) -> None:
    """P4: the versions list each logged release exactly once, and only after the shard had stored it."""
    entries = [leaf.entry for leaf in leaves]
    release_indexes = {
        index for index, entry in enumerate(entries) if msgspec.json.decode(entry)["type"] == "release"
    }
    listed: Counter[int] = Counter()
    ends = []
    for version in versions:
        usage = next(usage for usage in version.sites if usage.origin == site.origin)
        ends.append(usage.ranges[0].end if usage.ranges else 0)
        for item in usage.ranges:
            indexes = release_indexes.intersection(range(item.start, item.end))
            listed.update(indexes)
            require(compute_root(entries[: item.end]).hex() == item.root, "P4-wrong-root", f"{item}")
            require(usage.release_count == len(indexes) - len(item.exclusions), "P4-wrong-count", f"{usage}")
            for index in indexes:
                stored_seconds = recorder.find_majority_sync_time(deployment.shard_hosts, entries[index])
                is_stored = stored_seconds <= recorder.version_submissions[version.manifest]
                require(is_stored, "P4-used-before-logged", f"release {index} of {site.name}")
    require(max(listed.values(), default=1) == 1, "P4-used-twice", f"{site.name}: {listed.most_common(1)}")
    require(all(a <= b for a, b in itertools.pairwise(ends)), "P4-used-twice", f"cursors {ends} go back")
    require(set(listed) == release_indexes, "P4-release-skipped", f"{release_indexes - set(listed)}")
    for result, start_seconds in history.merges:
        if not result.duplicate and site.name not in result.deferred_sites:
            for claim, signed_seconds in recorder.receipts.items():
                is_missed = claim.origin == site.origin and claim.size > ends[result.version - 1]
                require(not is_missed or signed_seconds >= start_seconds, "P4-stale-merge", f"{claim}")
