"""Judges a run from its commands' results and its traffic. It imports nothing from the product."""

import base64
import datetime
import hashlib
import json
import math
import struct
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import msgspec

from tests.history.events import inflate_body
from tests.simulation.admin.budget_check import Budget, Charge, check_charges, compute_period_end
from tests.simulation.admin.facts import HOLDERS, SHARDS, Fact, FactTable, Selection
from tests.simulation.system.checks import require

# A submission's totals are its fact's number times this. It exceeds any noise, so a payload identifies them.
TOTAL_STEP = 2**44
# No revoked key gets a successful reply from these endpoints of a shard or the model log.
_PROTECTED_PATHS = ("/v1/deliver", "/v1/mirror", "/v1/mirror-head", "/v1/lineage", "/v1/model")


@dataclass
class Submission:
    """One run of the releaser, with what bound the gate when it began."""

    window: str
    prohibitions: list[Fact]
    withdrawals: list[Fact]
    charge: Charge
    audited_queries: set[str]  # A recovery has read the auditor's copy of their releases of this window.
    sent_entries: dict[str, bytes] = field(default_factory=dict)  # By query, those that reached a shard.
    logged_digests: set[str] = field(default_factory=set)  # Of the payloads that the releaser got proofs of.
    witness_groups: set[str] = field(default_factory=set)  # Those that may have cosigned its releases.


@dataclass
class _Checkpoint:
    origin: str
    size: int
    is_sent: bool = False  # To a shard.


class Oracle(FactTable):
    def __init__(self, first_budget: Budget, get_time_seconds: Callable[[], float]) -> None:
        super().__init__()
        self._first_budget = first_budget
        self._get_time_seconds = get_time_seconds
        self._checkpoints: dict[bytes, Fact] = {}
        self._sent_model_checkpoints: dict[bytes, Fact] = {}  # Whether or not a witness has cosigned them.
        self._period_ends: dict[Fact, datetime.date] = {}
        self._releases_by_position: dict[tuple[str, str, int], Fact] = {}  # By shard, origin and index.
        self._withdrawals_by_label: dict[str, list[Fact]] = {}
        self._revoked_requests: set[str] = set()  # The nonces of requests that must be refused.
        self._files: dict[str, bytes] = {}  # The payloads that gates have stored as files, by digest.
        self.payloads: dict[str, bytes] = {}  # Those that a releaser or a shard could have, by digest.
        self.audited_releases: dict[str, tuple[str, str]] = {}  # Each window and query, by payload digest.
        self._recovered_releases: set[tuple[str, str]] = set()  # Those at the gate's last recovery.
        self.has_roster_command = False
        self.has_removal_command = False  # `vendor remove-site` began.
        self.has_erasing_removal = False  # It had `--erase`, so a refilled gate lacks the payloads.
        self._declinable_digests: set[str] = set()  # Of the payloads that were sent after it began.
        self.kept_digests: set[str] = set()  # Of the payloads that a shard held when a removal began.
        self._was_gate_restored = False
        self.ended_windows: dict[Fact, datetime.date] = {}  # The last that each retention ended at once.
        self._absent_digests: set[str] = set()  # Of the files that no source had after the last step.
        self._lost_digests: set[str] = set()  # Of those whose loss a gate appended while they were absent.
        self._delivered_digests: set[str] = set()  # Of the payloads that the site's auditor has confirmed.
        self.sent_site_entries: set[bytes] = set()
        self.withheld_windows: set[str] = set()  # `gate recover` has said that their releases never leave.
        self.current_shard = SHARDS[0]  # The last that received a withdrawal.
        # A checkpoint is lost everywhere, or another was signed while the gate and the witnesses lacked one.
        self.may_site_fork = False
        self.may_model_log_fork = False
        self.is_delivery_lost = False  # The gate and the shards have all lost an entry that was delivered.
        self.is_model_log_lost = False  # Its replicas and its mirror have both lost a checkpoint.

    @property
    def may_fork(self) -> bool:
        return self.may_site_fork or self.may_model_log_fork

    @property
    def destroyed_digests(self) -> set[str]:
        """Of the files that may be lost. One that a backup returns before its logged loss must be found."""
        return self._absent_digests | self._lost_digests

    def get_today(self) -> datetime.date:
        return _convert_to_date(self._get_time_seconds())

    def compute_latest_period_end(self) -> datetime.date:
        """Return the date by which any period that is open today has ended."""
        return max(compute_period_end(self.get_today(), length) for length in self._list_period_lengths())

    def record_budget(self, fact: Fact) -> None:
        """Call it when the command has ended. The budget may be pending until the open period ends."""
        self._period_ends[fact] = self.compute_latest_period_end()

    def begin_release(self, window: datetime.date, certificate_serial: int) -> Fact:
        prohibitions = [
            *self.list_held_facts("stop", "gate", "witnesses"),
            *self.list_held_facts("closure", "gate"),
            *self.list_held_facts("restore", "gate"),
            *(
                each
                for each in self.list_held_facts("certificate", "gate")
                if each.value >= certificate_serial
            ),
        ]
        charge = Charge(
            datetime.date.min,
            0,
            self.list_possible_values("budget", self._first_budget),
            self._list_period_lengths(),
            max(self.list_possible_values("lifetime-cap", math.inf)),
        )
        withdrawals = self.list_held_facts("withdrawal", "gate")
        queries = {query for each, query in self._recovered_releases if each == window.isoformat()}
        submission = Submission(window.isoformat(), prohibitions, withdrawals, charge, queries)
        return self.add_fact("release", submission)

    def record_file(self, payload: bytes) -> None:
        self._files[hashlib.sha256(payload).hexdigest()] = payload

    def record_remaining_files(self, payloads: set[bytes]) -> None:
        self._absent_digests = {digest for digest, each in self._files.items() if each not in payloads}

    def record_logged_loss(self, digest: str) -> None:
        self._lost_digests |= {digest} & self._absent_digests

    def check_audited_deliveries(self, rows: list[dict[str, Any]]) -> None:
        """An auditor that keeps its state takes no delivery back, whatever is erased, lost or restored."""
        for row in rows:
            if row["delivery"] == "delivered":
                self._delivered_digests.add(row["payload_sha256"])
            else:
                require(row["payload_sha256"] not in self._delivered_digests, "delivery-retracted", f"{row}")

    def forget_audits(self) -> None:
        self.audited_releases.clear()
        self._delivered_digests.clear()

    def has_erasure_commands(self) -> bool:
        return bool(self.list_erasures() or self.list_facts("retention") or self.has_removal_command)

    def list_erasures(self, *holders: str) -> list[Selection]:
        """Without `holders`, return every erasure whose command began."""
        facts = self.list_held_facts("withdrawal", *holders) if holders else self.list_facts("withdrawal")
        return [fact.value for fact in facts if fact.value.is_erasure]

    def may_erase(self, window: str) -> bool:
        age_days = (self.get_today() - datetime.date.fromisoformat(window)).days
        return any(age_days > fact.value for fact in self.list_facts("retention")) or any(
            each.matches_release(window, "") for each in self.list_erasures()
        )

    def may_remove_payload(self, row: dict[str, Any]) -> bool:
        """Return whether a command lets a shard erase or decline the payload of an audit's `row`."""
        is_declinable = self.has_removal_command and row["payload_sha256"] not in self.kept_digests
        return is_declinable or self.has_erasing_removal or self.may_erase(row["window"])

    def list_sent_payloads(self, selection: Selection) -> list[bytes]:
        digests = (
            json.loads(entry)["payload_sha256"]
            for fact in self.list_facts("release")
            for query, entry in fact.value.sent_entries.items()
            if selection.matches_release(fact.value.window, query)
        )
        return [self.payloads[digest] for digest in digests]

    def begin_merge(self, label: str) -> None:
        self._withdrawals_by_label[label] = [
            fact
            for fact in self.list_facts("withdrawal")
            # The witnesses show a merge that it must wait for the gate's copy.
            if fact.is_held_by("model-log", *SHARDS) or all(map(fact.is_held_by, ("gate", "witnesses")))
        ]

    def begin_override(self) -> None:
        """An override discards what the former witnesses hold, and they never learn of later checkpoints."""
        self.add_fact("override")
        self.restore_holder("witnesses", set())
        self.record_loss()

    def back_up_holder(self, holder: str) -> set[Fact]:
        positions = {key: fact for key, fact in self._releases_by_position.items() if key[0] == holder}
        return super().back_up_holder(holder) | {Fact("positions", positions, len(self.facts))}

    def restore_holder(self, holder: str, backup: set[Fact]) -> None:
        """A restored shard's receipts cover the releases that its backup has at those indexes."""
        if holder == "gate":
            self._was_gate_restored, self._recovered_releases = True, set()
        super().restore_holder(holder, backup)
        positions = {key: fact for key, fact in self._releases_by_position.items() if key[0] != holder}
        saved_positions = next((fact.value for fact in backup if fact.kind == "positions"), {})
        self._releases_by_position = positions | saved_positions

    def record_recovery(self, *sources: str) -> None:
        """A successful `gate recover` gives the gate whatever `sources` hold."""
        self._recovered_releases = set(self.audited_releases.values())
        for fact in self.facts:
            if fact.is_held_by(*sources) or (fact.kind == "checkpoint" and fact.is_held_by("witnesses")):
                fact.holders.add("gate")

    def record_successor(self) -> None:
        """The owner has signed the successor's whole policy."""
        for fact in self.list_facts("budget", "lifetime-cap", "retention"):
            fact.is_superseded |= not fact.is_held_by("gate", "owner")

    def record_loss(self) -> None:
        """Update what can still be enforced, after a restore or after the witnesses were abandoned."""
        for override in self.list_facts("override"):
            if "gate" in override.restored_holders:  # It may have returned to the former witnesses.
                for fact in self.facts[override.number :]:
                    fact.holders.discard("witnesses")
        for fact in self.list_facts("checkpoint"):
            self.may_site_fork |= not fact.is_held_by("gate", "witnesses", *SHARDS)
            self.is_delivery_lost |= fact.value.is_sent and not fact.is_held_by("gate", *SHARDS)
        for fact in self.list_facts("model-checkpoint"):
            self.may_model_log_fork |= not fact.is_held_by("model-log", "witnesses")
            self.is_model_log_lost |= not fact.is_held_by("model-log", "shard-0")
        moves = self.list_facts("move")
        is_move_lost = self._is_rollback_unwitnessed() and any(
            "gate" in move.restored_holders for move in moves
        )
        self.may_site_fork |= is_move_lost
        for fact in self.facts:
            if is_move_lost:
                fact.holders -= set(SHARDS)  # The gate may ask another shard than the one that holds it.
            if fact.kind == "release" and fact.is_confirmed:
                fact.is_void = not fact.is_held_by("gate", "witnesses", *SHARDS)
            elif (
                fact.kind in ("stop", "closure", "withdrawal", "certificate", "keys", "retention")
                and fact.is_confirmed
            ):
                fact.is_void = not fact.is_held_by(*HOLDERS)

    def check_version(self, version: dict[str, Any]) -> None:
        """`version` is the output of `model show --releases`."""
        for release in version["releases"]:
            for fact in self._withdrawals_by_label[version["label"]]:
                selection: Selection = fact.value
                is_withdrawn = selection.matches_release(release["window"], release["query"])
                require(not is_withdrawn, "merged-after-withdrawal", f"{release} despite {selection}")

    def observe_request(self, group: str, request: Any) -> None:
        """`request` is on its way to a running member of `group`."""
        if request.path in _PROTECTED_PATHS and "egressgate-signer" in request.headers:
            key = base64.b64decode(request.headers["egressgate-signer"]).decode()
            if any(key in fact.value for fact in self.list_held_facts("keys", group)):
                self._revoked_requests.add(request.headers["egressgate-nonce"])
        if request.path == "/add-checkpoint" and b"/model-log/" in (text := request.body.split(b"\n\n")[1]):
            self._record_sent_model_checkpoint(text)
        if link := _find_model_link(group, request):
            self._record_sent_model_checkpoint(link)
        if group in SHARDS and request.path == "/v1/deliver":
            delivery = msgspec.msgpack.decode(inflate_body(request.headers.items(), request.body))
            origin, size, *_ = delivery["checkpoint"].decode().split("\n")
            for fact in self._list_checkpoints(origin, int(size)):
                fact.value.is_sent = True
            for index, (entry, payload) in enumerate(delivery["leaves"], delivery["start"]):
                self._releases_by_position.pop((group, origin, index), None)  # Of another branch.
                if "/model-log/" not in origin:
                    self.sent_site_entries.add(entry)
                if json.loads(entry)["type"] == "release":
                    self._check_omission(json.loads(entry), payload)
                    if payload := self._find_payload(entry, payload):
                        self._releases_by_position[group, origin, index] = self._check_sent_release(
                            entry, payload
                        )
                elif any(action in entry for action in (b"withdraw", b"erase", b"set-retention")):
                    self.current_shard = group

    def observe_response(self, group: str, request: Any, response: Any) -> None:
        if response.status != 200:
            return
        is_revoked = request.headers.get("egressgate-nonce") in self._revoked_requests
        require(not is_revoked, "revoked-key-served", f"{group} served {request.path}")
        if request.path == "/add-checkpoint":
            self._record_checkpoint(text := request.body.split(b"\n\n")[1])
            for fact in self.list_facts("release") if b"/model-log/" not in text else ():
                if "gate" in fact.holders or not fact.is_confirmed:
                    fact.value.witness_groups.add(group)
        elif link := _find_model_link(group, request):
            self._record_checkpoint(link)
        elif group in SHARDS and request.path == "/v1/deliver":
            self._record_delivery(group, request, msgspec.msgpack.decode(response.body))
        elif group == "model-log" and request.path == "/v1/add-roster":
            if SHARDS[1].encode() in inflate_body(request.headers.items(), request.body):
                self.add_fact("stored-move").confirm_holders(group)
        elif request.path == "/v1/release":
            for outcome in msgspec.msgpack.decode(response.body)["outcomes"]:
                if outcome["entry"] and (payload := self._find_payload(outcome["entry"], outcome["payload"])):
                    fact = self._check_admission(outcome["entry"], payload)
                    fact.value.logged_digests.add(json.loads(outcome["entry"])["payload_sha256"])

    def _list_period_lengths(self) -> frozenset[str]:
        budgets = [self._first_budget, *(fact.value for fact in self.list_facts("budget"))]
        return frozenset(budget.period_length for budget in budgets)

    def list_possible_values(self, kind: str, first_value: Any) -> tuple[Any, ...]:
        """Return the newest value that the gate is known to hold, and each that may have replaced it."""
        values = [first_value]
        for fact in self.list_facts(kind):
            is_in_force = fact.is_held_by("gate") and not fact.is_superseded
            if is_in_force and (kind != "budget" or self._has_period_ended(fact)):
                values.clear()
            if not fact.is_void:
                values.append(fact.value)
        return tuple(values)

    def _has_period_ended(self, budget_fact: Fact) -> bool:
        """Return whether every period has ended that can have been open when that budget was set."""
        return self.get_today() >= self._period_ends[budget_fact]

    def _is_rollback_unwitnessed(self, first_origin: str = "") -> bool:
        """A successor's checkpoint forks no earlier generation, whose origin sorts before `first_origin`."""
        facts = (each for each in self.list_facts("checkpoint") if each.value.origin >= first_origin)
        return not all(fact.is_held_by("gate", "witnesses") for fact in facts)

    def _list_checkpoints(self, origin: str, max_size: int) -> list[Fact]:
        facts = self.list_facts("checkpoint")
        return [fact for fact in facts if fact.value.origin == origin and fact.value.size <= max_size]

    def _record_sent_model_checkpoint(self, text: bytes) -> Fact:
        """A restore can erase the checkpoint's entries while its request is in flight."""
        if text not in self._sent_model_checkpoints:
            self._sent_model_checkpoints[text] = self.add_fact("sent-model-checkpoint")
            self._sent_model_checkpoints[text].confirm_holders("model-log", "shard-0")
        return self._sent_model_checkpoints[text]

    def _record_checkpoint(self, text: bytes) -> None:
        if text not in self._checkpoints:
            if b"/model-log/" in text:
                fact = self._checkpoints[text] = self._record_sent_model_checkpoint(text)
                fact.kind = "model-checkpoint"
                self.is_model_log_lost |= not fact.is_held_by("model-log", "shard-0")
            else:
                origin, size, _ = text.decode().split("\n")
                self.may_site_fork |= self._is_rollback_unwitnessed(origin)
                self._checkpoints[text] = self.add_fact("checkpoint", _Checkpoint(origin, int(size)))
                self._checkpoints[text].confirm_holders("gate")
        self._checkpoints[text].holders.add("witnesses")

    def _record_delivery(self, shard: str, request: Any, reply: dict[str, Any]) -> None:
        note = reply.get("receipt")
        receipt = json.loads(note.split("\n")[1]) if note else {"origin": "", "size": 0}
        if reply.get("receipted_size") is not None:  # It holds further entries, whose files have not arrived.
            delivery = msgspec.msgpack.decode(inflate_body(request.headers.items(), request.body))
            receipt = {"origin": delivery["checkpoint"].decode().split("\n")[0], "size": reply["size"]}
        for fact in self._list_checkpoints(receipt["origin"], receipt["size"]):
            fact.holders.add(shard)
        for index in range(receipt["size"]):
            if fact := self._releases_by_position.get((shard, receipt["origin"], index)):
                fact.holders.add(shard)

    def _find_payload(self, entry: bytes, payload: bytes) -> bytes:
        """The result is empty for a small payload that was erased before anyone outside the gate saw it."""
        digest = (fields := json.loads(entry))["payload_sha256"]
        if payload := self._files[digest] if "file" in fields else payload:
            self.payloads[digest] = payload
        return self.payloads.get(digest, b"")

    def _check_omission(self, fields: dict[str, Any], payload: bytes) -> None:
        if payload:
            if self.has_removal_command:
                self._declinable_digests.add(fields["payload_sha256"])
            for each in self.list_erasures("gate"):
                require(not each.matches_release(fields["window"], ""), "erased-payload-sent", f"{fields}")
            for fact, window in self.ended_windows.items():
                is_held = fact.is_held_by("gate") and "gate" not in fact.former_holders
                require(not is_held or fields["window"] > str(window), "erased-payload-sent", f"{fields}")
        elif "file" not in fields:
            declined_digests = self._declinable_digests - self.kept_digests
            may_shard_lack = self.has_erasing_removal or fields["payload_sha256"] in declined_digests
            is_permitted = self.may_erase(fields["window"]) or (may_shard_lack and self._was_gate_restored)
            require(is_permitted, "payload-omitted-without-command", f"{fields}")

    def _check_admission(self, entry: bytes, payload: bytes) -> Fact:
        """Require that nothing forbade the witnessed release `entry`, and return its submission's fact."""
        fields = json.loads(entry)
        fact = self.facts[round(struct.unpack_from("<q", payload)[0] / TOTAL_STEP)]
        if not fact.is_confirmed:
            fact.confirm_holders("gate", "witnesses")
            require(fields["time"] <= self._get_time_seconds() + 300, "log-time-ahead", f"{fields}")
        submission: Submission = fact.value
        require(fields["query"] not in submission.audited_queries, "audited-release-repeated", f"{fields}")
        for prohibition in submission.prohibitions:
            require(False, f"released-after-{prohibition.kind}", f"{fields}")
        for withdrawal in submission.withdrawals:
            is_withdrawn = withdrawal.value.matches_release(fields["window"], fields["query"])
            require(not is_withdrawn, "released-after-withdrawal", f"{fields} despite {withdrawal.value}")
        return fact

    def _check_sent_release(self, entry: bytes, payload: bytes) -> Fact:
        fact, query = self._check_admission(entry, payload), json.loads(entry)["query"]
        submission: Submission = fact.value
        if submission.sent_entries.get(query) == entry or fact.is_void:
            return fact
        submissions = [each.value for each in self.list_facts("release") if not each.is_void]
        for other in submissions:
            is_repeated = other.window == submission.window and query in other.sent_entries
            require(not is_repeated, "second-payload", f"{query} of {submission.window}")
        submission.sent_entries[query] = entry
        check_charges(
            other.charge._replace(date=_convert_to_date(fields["time"]), rho=fields["rho"])
            for other in submissions
            for fields in map(json.loads, other.sent_entries.values())
        )
        return fact


def _find_model_link(group: str, request: Any) -> bytes | None:
    """Return the model log's new roster in a witness's `request`. Like a checkpoint, it proves an entry."""
    if group.startswith("witnesses") and request.path == "/v1/add-roster":
        message = msgspec.msgpack.decode(inflate_body(request.headers.items(), request.body))
        for note in message["roster_notes"][-1:]:
            if "/model-log/" in note and json.loads(note.split("\n")[1])["epoch"]:
                return note.encode()
    return None


def _convert_to_date(time_seconds: float) -> datetime.date:
    return datetime.datetime.fromtimestamp(time_seconds, datetime.UTC).date()
