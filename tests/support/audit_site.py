"""In-memory stand-ins for everything that an auditor talks to. Tests change what each party shows."""

import asyncio
import datetime
import functools
import hashlib
import random
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from egressgate.api import gate, model_log, shard, witness
from egressgate.api.log import Leaves
from egressgate.api.payloads import Chunks
from egressgate.api.proposals import READ_SERVICE_PROPOSAL, SiteProposalReply
from egressgate.api.stop import GET_STOP, StopState
from egressgate.audit.auditor import Auditor
from egressgate.audit.config import AuditorConfig
from egressgate.audit.reports.report import AuditReport
from egressgate.errors import AuthorizationError, NotLeaderError, UnavailableError
from egressgate.ledger.canonical import compute_digest, encode_canonical
from egressgate.ledger.chain import RosterNotes, Trust
from egressgate.ledger.commands import Receipt
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.payload_file import describe_payload
from egressgate.ledger.period import SECONDS_PER_DAY, convert_to_date
from egressgate.ledger.roster import TreeHead
from egressgate.ledger.statement import parse_statement
from egressgate.lineage.algorithms import PUBLISH_ALGORITHM
from egressgate.lineage.manifest import Manifest, VersionEntry
from egressgate.lineage.recipe import ManifestRecipe
from egressgate.lineage.site_lineage import LineageItem
from egressgate.lineage.usage import Exclusion, UsageRange, UsageRecord
from egressgate.tlog.merkle import MemoryTree, build_inclusion_proof, hash_leaf
from egressgate.tlog.note import cosign_text, parse_note
from egressgate.tlog.witness_protocol import SIZE_CONTENT_TYPE, parse_add_checkpoint
from egressgate.transport.config import TlsConfig, write_config
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.router import Router
from tests.support.site_log import SHARD_KEY, WITNESS_KEYS, SiteLogBuilder

GATE_URLS = tuple(f"https://gate-{index}.example" for index in range(3))
SHARD_URL = "https://shard-0.example"
MODEL_URL = "https://model-log.example"
WITNESS_URLS = tuple(f"https://{key.verifier.name}.example" for key in WITNESS_KEYS)
OTHER_ORIGIN = "egressgate/other-customer/fedcba9876543210"
PAGE_LEAF_COUNT = 5
TIMEOUT_SECONDS = 0.05


@dataclass
class LogView:
    """What one party shows of one generation."""

    leaves: list[Leaf]
    checkpoint: bytes
    roster_notes: RosterNotes
    receipts: list[str] = field(default_factory=list)

    @classmethod
    def capture(cls, log: SiteLogBuilder, receipts: Sequence[str] = ()) -> "LogView":
        return cls(log.leaves.copy(), log.sign_checkpoint(), log.ledger.roster_notes, list(receipts))

    def list_receipts(self, after_size: int) -> list[str]:
        return [note for note in self.receipts if get_receipt_size(note) > after_size]


@functools.cache
def get_receipt_size(note: str) -> int:
    return parse_statement(note, Receipt).body.size


class ModelLogBuilder:
    """A model log with two customers. It applies no rule, so it can also build invalid logs."""

    def __init__(self, signer: SiteLogBuilder | None = None) -> None:
        self.signer = signer or SiteLogBuilder("model-log")
        self.items = [LineageItem(entry=self.signer.leaves[0].entry)]
        self.models: list[bytes] = []

    def append_version(
        self, origin: str, ranges: Sequence[UsageRange], label: str, **changes: object
    ) -> None:
        version = len(self.models) + 1
        salt = compute_digest(b"%d" % version)
        records = [
            encode_canonical(
                UsageRecord(salt=salt, version=version, slot=slot, origin=name, ranges=tuple(spans))
            )
            for slot, (name, spans) in enumerate([(origin, ranges), (OTHER_ORIGIN, ())])
        ]
        tree = MemoryTree()
        for record in records:
            tree.append(hash_leaf(record))
        self.models.append(f"model {version} {label}".encode())
        fields = {
            "version": version,
            "label": label,
            "kind": "merge",
            "parent_version": version - 1,
            "recipe": ManifestRecipe(),
            "model_sha256": compute_digest(self.models[-1]),
            "statistics_sha256": compute_digest(b""),
            "usage_size": tree.size,
            "usage_root": tree.compute_root().hex(),
        }
        manifest = encode_canonical(Manifest(**fields | changes))
        time_seconds = self.signer.time_seconds
        entry = encode_canonical(
            VersionEntry(time=time_seconds, version=version, manifest_sha256=compute_digest(manifest))
        )
        proof = tuple(build_inclusion_proof(0, tree.size, tree.read_subtree))
        self.items.append(LineageItem(entry=entry, manifest=manifest, record=records[0], proof=proof))
        self.signer.ledger.frontier.append(hash_leaf(entry))


class FakeSite:
    """An `HttpClient` that answers for a gate, four witnesses, a shard and the model log."""

    def __init__(
        self, directory: Path, log: SiteLogBuilder | None = None, model: ModelLogBuilder | None = None
    ) -> None:
        self.log = log or SiteLogBuilder().enable_releases()
        self.origin = self.log.ledger.chain.enrolment.origin
        self.gate: dict[int, LogView] = {}  # By generation, like `mirror`.
        self.mirror: dict[int, LogView] = {}
        self.witnesses: list[LogView] = []
        self.journals: list[list[gate.SendRecord]] = [[], [], []]
        self.journal_id = "first"
        self.has_quorum = True
        self.halt_reason: str | None = None
        self.plan_proposal: str | None = None
        self.merged_epoch_count = 0  # The model log refuses a shorter chain than the last merge saw.
        self.stopped_urls: set[str] = set()
        self.requests: list[tuple[str, str]] = []
        self.before_request: Callable[[str, str], None] = lambda url, path: None
        self.model = model or ModelLogBuilder()
        self.model_checkpoint = self.witnessed_model_checkpoint = self.model.signer.sign_checkpoint()
        self.unlogged_model_links: tuple[str, ...] = ()  # Only the witnesses hold them.
        self.pending_model_roster_count = 0  # Committed, and not in the model log's checkpoint.
        self.has_model_roster_count = True  # False for a model log of 0.5.0.
        self.trust = Trust(self.log.ledger.chain.anchor, self.model.signer.ledger.chain.anchor)
        self.config = self._write_config(directory)
        self._cursors: dict[int, int] = {}
        self.routers = self._create_routers()
        self.publish_checkpoint()

    @property
    def generation(self) -> int:
        return self.log.ledger.chain.roster.generation

    def publish_checkpoint(self) -> None:
        """Show the builder's log at the witnesses and the gate."""
        earlier = self.gate.get(self.generation)
        self.gate[self.generation] = LogView.capture(self.log, earlier.receipts if earlier else ())
        self.witnesses = [self.gate[self.generation]] * len(WITNESS_KEYS)

    def journal_delivery(self, **changes: object) -> None:
        view, mirror = self.gate[self.generation], self.mirror.get(self.generation)
        start = len(mirror.leaves) if mirror else 0
        delivery = shard.Delivery(
            roster_notes=view.roster_notes,
            generation=self.generation,
            start=start,
            leaves=view.leaves[start:],
            checkpoint=view.checkpoint,
        )
        fields = {
            "tree_size": len(view.leaves),
            "root": self.log.tree.compute_root(len(view.leaves)),
            "start": start,
            "epoch": len(view.roster_notes) - 1,
            "checkpoint": view.checkpoint,
        }
        self.journal_request(
            SHARD_URL + shard.DELIVER.path, msgspec.msgpack.encode(delivery), **fields | changes
        )

    def journal_request(self, url: str, body: bytes, **fields: object) -> None:
        journal = self.journals[0]
        sequence = journal[-1].sequence + 1 if journal else 0
        digest = hashlib.sha256(body).digest()
        record = gate.SendRecord(sequence, self.log.time_seconds, url, len(body), digest, self.generation)
        journal.append(msgspec.structs.replace(record, **{"signed_tree": None} | fields))

    def deliver_log(self) -> None:
        self.journal_delivery()
        view = self.gate[self.generation]
        view.receipts.append(self.log.sign_receipt())
        self.mirror[self.generation] = LogView.capture(self.log, view.receipts)

    def log_night(self) -> None:
        self.log.time_seconds += SECONDS_PER_DAY
        self.log.append_night(self.today)
        self.publish_checkpoint()

    def run_nights(self, count: int = 1) -> "FakeSite":
        for _ in range(count):
            self.log_night()
            self.deliver_log()
        return self

    @property
    def today(self) -> datetime.date:
        return convert_to_date(self.log.time_seconds)

    def merge_version(
        self, label: str = "weekly", exclusions: Sequence[Exclusion] = (), **changes: object
    ) -> None:
        """Merge the builder's log from the cursor. `changes` apply to the site's range."""
        size, root = self.log.tree.size, self.log.tree.compute_root().hex()
        span = UsageRange(start=self._cursors.get(0, 0), end=size, root=root, exclusions=tuple(exclusions))
        self._cursors[0], self.merged_epoch_count = size, len(self.log.ledger.roster_notes)
        self.model.signer.time_seconds = self.log.time_seconds
        self.model.append_version(self.origin, [msgspec.structs.replace(span, **changes)], label)
        self.model_checkpoint = self.witnessed_model_checkpoint = self.model.signer.sign_checkpoint()

    def supply_weights(self, is_published: bool = False) -> None:
        """Log an init or a published version, which reads nothing from the site's log."""
        cursor = self._cursors.get(0, 0)
        span = UsageRange(start=cursor, end=cursor, root=self.log.tree.compute_root(cursor).hex())
        self.model.signer.time_seconds = self.log.time_seconds
        init_fields = {"kind": "init", "parent_version": 0, "recipe": None}
        fields = {"recipe": ManifestRecipe(algorithm=PUBLISH_ALGORITHM)} if is_published else init_fields
        self.model.append_version(self.origin, [span], "supplied", **fields)
        self.model_checkpoint = self.witnessed_model_checkpoint = self.model.signer.sign_checkpoint()

    def start_successor(self, last_witnessed: TreeHead | None = None, period_length: str = "quarter") -> None:
        head = last_witnessed or TreeHead(self.log.tree.size, self.log.tree.compute_root().hex())
        generation = self.generation + 1
        log_key = self.log.log_key.rename_key(f"{self.origin}/{generation}")
        note = self.log.sign_roster(
            generation=generation, log_key=log_key.verifier.encode(), last_witnessed=head
        )
        self.log.log_key = log_key
        self.log.start_log((*self.log.ledger.roster_notes, note))
        self.log.enable_releases(period_length=period_length)
        self.publish_checkpoint()

    @contextmanager
    def open_auditor(self) -> Iterator[Auditor]:
        with closing(Auditor(self.config, self, self, random.Random(0))) as auditor:
            yield auditor

    def run_audit(self) -> AuditReport:
        with self.open_auditor() as auditor:
            return asyncio.run(auditor.run_audit(TIMEOUT_SECONDS))

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        self.requests.append((base_url, request.path))
        self.before_request(base_url, request.path)
        await asyncio.sleep(0)
        if base_url in self.stopped_urls:
            raise UnavailableError(f"cannot connect to {base_url}")
        return await self.routers[base_url].handle_request(request)

    def _write_config(self, directory: Path) -> AuditorConfig:
        write_config(directory / "trust.toml", self.trust)
        (directory / "auditor.key").write_text(self.log.auditor_key.encode())
        return AuditorConfig(
            site="site-0000",
            gate_urls=GATE_URLS,
            tls=TlsConfig(ca_file=directory, certificate_file=directory, key_file=directory),
            trust_file=directory / "trust.toml",
            key_file=directory / "auditor.key",
            state_directory=directory / "state",
            model_log_urls=(MODEL_URL,),
            cross_check_interval_seconds=86_400,
        )

    def _create_routers(self) -> dict[str, Router]:
        routers = {url: self._create_gate_router(member_id) for member_id, url in enumerate(GATE_URLS)}
        routers |= {url: self._create_witness_router(index) for index, url in enumerate(WITNESS_URLS)}
        return routers | {SHARD_URL: self._create_shard_router(), MODEL_URL: self._create_model_router()}

    def _create_gate_router(self, member_id: int) -> Router:
        async def read_head(message, _):
            if message.is_linearizable and not self.has_quorum:
                raise NotLeaderError(None)
            heads = [
                gate.LogHead(
                    generation=generation,
                    checkpoint=view.checkpoint,
                    delivered_size=get_receipt_size(view.receipts[-1]) if view.receipts else 0,
                )
                for generation, view in self.gate.items()
            ]
            return gate.HeadReply(heads=heads, halt_reason=self.halt_reason)

        async def read_leaves(message, _):
            end = min(message.end, message.start + PAGE_LEAF_COUNT)
            return Leaves(leaves=self.gate[message.generation].leaves[message.start : end])

        async def read_receipts(message, _):
            return gate.Receipts(receipts=self.gate[message.generation].list_receipts(message.after_size))

        async def read_journal(message, _):
            journal = self.journals[member_id]
            end = min(len(journal), message.offset + PAGE_LEAF_COUNT)
            return gate.JournalReply(
                journal_id=self.journal_id, records=journal[message.offset : end], next_offset=end
            )

        async def get_policy(*_):
            return gate.PolicyReply(ledger=self.log.ledger, last_witnessed=None, halt_reason=self.halt_reason)

        async def get_stop(*_):
            return StopState(stop=None, delay_reason=None)

        router = Router()
        router.add_endpoint(GET_STOP, get_stop, None)
        router.add_endpoint(gate.READ_HEAD, read_head, None)
        router.add_endpoint(gate.READ_LEAVES, read_leaves, None)
        router.add_endpoint(gate.READ_RECEIPTS, read_receipts, None)
        router.add_endpoint(gate.READ_JOURNAL, read_journal, None)
        router.add_endpoint(gate.GET_POLICY, get_policy, None)
        return router

    def _create_witness_router(self, index: int) -> Router:
        async def report_log(message, _):
            if message.origin == self.trust.model_log.origin:
                notes = (*self.model.signer.ledger.roster_notes, *self.unlogged_model_links)
                return witness.LogReport(roster_notes=notes, checkpoint=self.witnessed_model_checkpoint)
            view = self.witnesses[index]
            is_held = view.checkpoint.startswith(message.origin.encode() + b"\n")
            return witness.LogReport(
                roster_notes=view.roster_notes, checkpoint=view.checkpoint if is_held else None
            )

        async def add_checkpoint(request):
            submission, view = parse_add_checkpoint(request.body), self.witnesses[index]
            if submission.old_size != len(view.leaves):
                return Response(409, b"%d\n" % len(view.leaves), {"content-type": SIZE_CONTENT_TYPE})
            if (text := parse_note(submission.note).text) != parse_note(view.checkpoint).text:
                return Response(422, b"")
            return Response(200, cosign_text(text, WITNESS_KEYS[index], self.log.time_seconds).encode())

        router = Router()
        router.add_raw("POST", witness.ADD_CHECKPOINT_PATH, add_checkpoint, None, 2**16)
        router.add_signed(
            witness.REPORT_LOG, report_log, WITNESS_KEYS[index].verifier.name, WITNESS_KEYS[index]
        )
        return router

    def _create_shard_router(self) -> Router:
        async def read_head(message, _):
            if (view := self.mirror.get(message.generation)) is None:
                return shard.MirrorHead(size=0, checkpoint=None, receipt=None)
            return shard.MirrorHead(
                size=len(view.leaves), checkpoint=view.checkpoint, receipt=view.receipts[-1]
            )

        async def read_page(message, _):
            view = self.mirror[message.generation]
            leaves, receipts = view.leaves[message.start :], view.list_receipts(message.start)
            return shard.MirrorPage(leaves=leaves, checkpoint=view.checkpoint, receipts=receipts)

        async def read_proposal(*_):
            return shard.Proposal(proposal=self.plan_proposal, plan=None)

        router = Router()
        router.add_signed(shard.READ_PROPOSAL, read_proposal, "shard-0", SHARD_KEY)
        router.add_signed(shard.READ_MIRROR_HEAD, read_head, "shard-0", SHARD_KEY)
        router.add_signed(shard.READ_MIRROR, read_page, "shard-0", SHARD_KEY)
        return router

    def _create_model_router(self) -> Router:
        async def read_head(_, request):
            notes = self.model.signer.ledger.roster_notes
            has_count = self.has_model_roster_count and model_log.ROSTER_COUNT_HEADER in request.headers
            return model_log.ModelHead(
                checkpoint=self.model_checkpoint,
                roster_notes=notes,
                committed_roster_count=len(notes) + self.pending_model_roster_count if has_count else 0,
            )

        async def read_lineage(message, _):
            if message.epoch + 1 < self.merged_epoch_count:
                raise AuthorizationError("the roster chain is outdated")
            return model_log.LineagePage(items=self.model.items[message.start : message.end])

        async def describe_model(message, _):
            return model_log.ModelDescription(file=describe_payload(self.model.models[message.version - 1]))

        async def read_model_chunks(message, _):
            model = self.model.models[message.version - 1]
            return Chunks(
                data=model[describe_payload(model).locate_chunks(range(message.start, message.end))]
            )

        async def read_proposal(*_):
            return SiteProposalReply(proposal=None)

        router, origin, key = Router(), self.trust.model_log.origin, self.model.signer.log_key
        router.add_endpoint(model_log.READ_MODEL_HEAD, read_head, None)
        router.add_endpoint(READ_SERVICE_PROPOSAL, read_proposal, None)
        router.add_signed(model_log.READ_LINEAGE, read_lineage, origin, key)
        router.add_signed(model_log.DESCRIBE_MODEL, describe_model, origin, key)
        router.add_signed(model_log.READ_MODEL_CHUNKS, read_model_chunks, origin, key)
        return router


def list_checks(findings: Sequence) -> list[str]:
    return sorted({finding.check for finding in findings})


def create_wide_site(directory: Path) -> FakeSite:
    """Return a site whose plan has 40 counts, named `q0` to `q39`."""
    queries = (f'[[query]]\nname = "q{index}"\nkind = "count"\nclip_norm = 1.0\n' for index in range(40))
    plan_toml = f'privacy_unit = "contract_id"\n{"".join(queries)}'.encode()
    return FakeSite(directory, SiteLogBuilder().enable_releases(plan_toml=plan_toml))
