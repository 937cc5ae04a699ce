"""Builds a valid synthetic history of one site, step by step, for tests to doctor."""

import datetime
import math
import struct
from typing import TypeVar

import msgspec

from tests.history import events, schema
from tests.history.events import PeerRole, encode_body
from tests.history.formats import compute_digest, decode_canonical, parse_note
from tests.history.site_log import GRID_BOUND, RHO_UNITS, convert_to_date
from tests.unit.history.signing import LogBuilder, Signer, encode_base64

E = TypeVar("E", bound=events.Event)

# The cap for epsilon 8 and delta 1e-6, from Canonne, Kamath and Steinke's reference code.
RHO_CAP = 1_052_358_004_556
CANARY = "canary-5f1e9c27ab"
TOTAL = 1337 * GRID_BOUND
QUERY_NAMES = [f"query-{index}" for index in range(40)]
PLAN = msgspec.json.encode({"queries": [{"name": name, "clip_norm": 2.0} for name in QUERY_NAMES]})


class SyntheticSite(LogBuilder):
    def __init__(self, site: str, slot: int, model_log: events.Anchor) -> None:
        super().__init__(f"{site}.example/log", slot)
        self.site = site
        self.events: list[events.Event] = [
            events.Trust(site, self.anchor, model_log),
            events.Secrets(site, [CANARY], [TOTAL]),
        ]
        self.window = convert_to_date(self.time)
        self.clock_seconds = 0.0
        self.start_first_period()

    def start_first_period(self) -> None:
        self.command_count = self.delivered_size = 0
        self.append_command(schema.SetBudget("8", "1e-6", "quarter", None, 35, None))
        self.append_command(schema.ApprovePlan(compute_digest(PLAN)), PLAN)
        self.append_entry(schema.PeriodEntry, self.sign_checkpoint())

    def take_interval(self) -> tuple[float, float]:
        """Return the invocation and completion times of a call that follows all earlier ones by 1 s."""
        self.clock_seconds += 2
        return self.clock_seconds - 1, self.clock_seconds

    def find_event(self, event_type: type[E], index: int = -1) -> E:
        return [event for event in self.events if isinstance(event, event_type)][index]

    def append_command(
        self, action: schema.Action, payload: bytes = b"", owner: Signer | None = None, **fields: object
    ) -> str:
        """Return the digest of the statement's text."""
        command = {"origin": self.origin, "sequence": self.command_count, "action": action, **fields}
        self.command_count += 1
        statement = (owner or self.owner).sign_statement("command", command)
        self.append_entry(schema.CommandEntry, statement, payload=payload)
        return compute_digest(parse_note(statement).text.encode())

    def append_release(
        self, query: str, rho: int = 10**8, grid_value: int = TOTAL + 99, grid_sigma: int | None = None
    ) -> events.ReleaseRow:
        """Log a release, and return the row that its first call gets."""
        grid_sigma = grid_sigma or math.isqrt(GRID_BOUND**2 * RHO_UNITS // (2 * rho)) + 1
        payload = struct.pack("<q", grid_value)
        fields = self.window, query, compute_digest(PLAN), rho, grid_sigma, None
        index = self.append_entry(schema.ReleaseEntry, *fields, payload=payload)
        sigma, value = grid_sigma * 2 / GRID_BOUND, grid_value * 2 / GRID_BOUND
        return events.ReleaseRow(
            query, "delivered", False, index, compute_digest(payload), rho, sigma, [value]
        )

    def record_exchange(self, role: PeerRole, path: str, body: bytes, response: bytes = b"") -> None:
        headers = [("content-length", str(len(body)))]
        fields = "POST", path, headers, encode_body(body), 200, encode_body(response)
        self.events.append(events.Exchange(self.site, *self.take_interval(), "gate", role, role, *fields))

    def send_to_witness(self, checkpoint: str) -> None:
        proof = self.build_tree().compute_consistency_proof(self.delivered_size, len(self.leaves))
        lines = "".join(f"{encode_base64(node)}\n" for node in proof)
        body = f"old {self.delivered_size}\n{lines}\n{checkpoint}"
        self.record_exchange("witness", "/add-checkpoint", body.encode())

    def send_to_shard(self, checkpoint: str) -> None:
        start, size = self.delivered_size, len(self.leaves)
        request = schema.DeliverRequest(
            [self.roster_note], 0, start, self.leaves[start:], checkpoint.encode()
        )
        receipt = schema.Receipt(self.origin, size, self.build_tree().compute_root(size).hex(), self.time)
        reply = schema.MirrorHeadReply(
            size, request.checkpoint, Signer("shard").sign_statement("receipt", receipt)
        )
        self.record_exchange("shard", "/v1/deliver", *map(msgspec.msgpack.encode, (request, reply)))

    def record_result(self, rows: list[events.ReleaseRow], invoked_at: float | None = None) -> None:
        interval = self.take_interval()
        call = events.ReleaseCall(self.site, invoked_at or interval[0], interval[1], str(self.window), rows)
        self.events.append(call)

    def run_release(self, query_names: list[str]) -> None:
        """Log, witness, deliver and acknowledge the queries in one call."""
        invoked_at = self.take_interval()[0]
        rows = [self.append_release(name) for name in query_names]
        self.send_to_witness(self.sign_checkpoint(self.replicas[:2]))
        self.send_to_shard(self.sign_checkpoint())
        self.delivered_size = len(self.leaves)
        self.record_result(rows, invoked_at)

    def advance_days(self, day_count: int) -> None:
        self.time += day_count * 86400
        self.window += datetime.timedelta(days=day_count)

    def record_audit(
        self, size: int | None = None, is_quorum_up: bool = False, is_proven: bool = True
    ) -> None:
        size = size or len(self.leaves)
        entries = [decode_canonical(entry, schema.SiteEntry) for entry, _ in self.leaves[:size]]
        rows = [
            events.AuditRow(index, *entry.key, entry.payload_sha256, entry.rho, None, None)
            for index, entry in enumerate(entries)
            if isinstance(entry, schema.ReleaseEntry)
        ]
        periods = [events.AuditPeriod(RHO_CAP, sum(row.rho for row in rows))]
        fields = is_proven, [], size, self.build_tree().compute_root(size).hex(), periods, len(rows), rows
        self.events.append(
            events.AuditCall(self.site, *self.take_interval(), is_quorum_up, *fields, 0 if is_proven else 75)
        )

    def read_final_log(self, source: str, generation: int = 0) -> events.FinalLog:
        leaves = [(encode_body(entry), encode_body(payload)) for entry, payload in self.leaves]
        return events.FinalLog(self.site, source, generation, self.sign_checkpoint(), leaves)

    def record_final_logs(self) -> None:
        self.events += [self.read_final_log("gate"), self.read_final_log("mirror")]
