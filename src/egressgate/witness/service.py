"""The witness's endpoints: C2SP tlog-witness, and the additions in `api.witness`."""

import asyncio
import logging
import re
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from egressgate import __version__
from egressgate.api import witness as messages
from egressgate.api.log import Empty
from egressgate.api.node_status import (
    CHECK_STOP,
    LIST_VENDOR_KEYS,
    READ_BUILD_INFO,
    BuildInfo,
    StopVerdict,
    VendorKeys,
)
from egressgate.api.proposals import LIST_OUTBOUND_AUTHORITIES, OutboundAuthorities
from egressgate.errors import AuthorizationError, FormatError, InputError, NotFoundError, VerificationError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.revocation import check_client_serial
from egressgate.node.environment import Environment
from egressgate.node.waiting import run_with_background_tasks
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.encoding import parse_decimal
from egressgate.tlog.keys import KeyType, SigningKey, VerifierKey
from egressgate.tlog.merkle import verify_consistency
from egressgate.tlog.note import Note, parse_note
from egressgate.tlog.witness_protocol import (
    MAX_ADD_CHECKPOINT_BYTES,
    SIZE_CONTENT_TYPE,
    AddCheckpoint,
    parse_add_checkpoint,
)
from egressgate.transport.error_body import JSON_CONTENT_TYPE, encode_error
from egressgate.transport.fair_share import FairShare
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.router import Router
from egressgate.transport.signed import SIGNER_HEADER, verify_request
from egressgate.transport.timing import MIN_OVERDUE_SECONDS
from egressgate.witness import rules
from egressgate.witness.config import WitnessConfig
from egressgate.witness.link_admission import LinkAdmission
from egressgate.witness.registry import LogRegistry
from egressgate.witness.stop_check import WitnessStopCheck
from egressgate.witness.store import LogRecord

_TEXT_HEADERS = {"content-type": "text/plain; charset=utf-8", "cache-control": "no-cache"}
_MONITORING_PATH_PATTERN = re.compile(r"/([0-9a-f]{64})/(checkpoint|conflicts)")

logger = logging.getLogger(__name__)


class WitnessService:
    def __init__(self, config: WitnessConfig, key: SigningKey, environment: Environment) -> None:
        if key.verifier.key_type is not KeyType.COSIGNATURE:
            raise InputError(f"key_file holds {key.verifier.name}, which is not a cosignature key")
        self._logs = LogRegistry(config, key, environment)
        self._links = LinkAdmission(self._logs, key.verifier, environment)
        self._key_name = key.verifier.name
        self._share = FairShare(environment.get_cpu_seconds)
        self._loaded = asyncio.Event()
        self._cosignature_count = 0
        self._environment = environment
        self._stop_check = WitnessStopCheck(config.peer_urls, key, environment)
        self._router = router = Router()
        router.add_raw(
            "POST", messages.ADD_CHECKPOINT_PATH, self._add_checkpoint, None, MAX_ADD_CHECKPOINT_BYTES
        )
        router.add_raw("GET", "/", self._serve_monitoring, None)
        router.add_endpoint(messages.ADD_ROSTER, self._add_roster, None)
        router.add_endpoint(messages.READ_KNOWN_CHECKPOINTS, self._read_known_checkpoints, None)
        router.add_endpoint(messages.READ_KNOWN_CHECKPOINTS_BATCH, self._read_known_batch, None)
        router.add_endpoint(messages.FIND_LONGER_LOGS, self._find_longer_logs, None)
        router.add_endpoint(messages.FIND_DIFFERING_LOGS, self._find_differing_logs, None)
        router.add_endpoint(LIST_OUTBOUND_AUTHORITIES, self._list_authorities, frozenset({"owner"}))
        router.add_endpoint(LIST_VENDOR_KEYS, self._list_vendor_keys, None)
        router.add_endpoint(READ_BUILD_INFO, self._get_build_info, ("owner", "witness"))
        router.add_endpoint(CHECK_STOP, self._check_stop, ("witness",))
        router.add_signed(messages.REPORT_LOG, self._report_log, key.verifier.name, key)

    async def run(self) -> None:
        await self._logs.load_state()
        self._loaded.set()
        try:
            await run_with_background_tasks(self._logs.store.run(), self._logs.catch_up_idle_logs())
        finally:
            self._logs.cancel_catch_ups()

    def get_max_request_bytes(self, request: Request) -> int:
        return self._router.get_max_request_bytes(request)

    async def handle_request(self, request: Request) -> Response:
        await self._loaded.wait()
        return await self._router.handle_request(request)

    async def prepare_shutdown(self) -> None:
        """Do nothing: every reply was durable before it was sent."""

    def is_ready(self) -> bool:
        return self._loaded.is_set()

    def collect_metrics(self) -> Mapping[str, float]:
        logs = self._logs
        return {
            "witness_logs": sum(origin == site.chain.roster.origin for origin, site in logs.sites.items()),
            "witness_unverified_logs": len(logs.list_unverified_origins()),
            "witness_conflicts": sum(
                not each.is_abandoned for record in logs.records.values() for each in record.conflicts
            ),
            "witness_cosignatures_total": self._cosignature_count,
            "witness_syncs_total": logs.store.sync_count,
            "witness_damaged_records": logs.store.damaged_line_count,
        }

    async def _add_checkpoint(self, request: Request) -> Response:
        submission = parse_add_checkpoint(request.body)
        note = parse_note(submission.note).add_signatures(())  # One line for each key bounds step 2.
        checkpoint = parse_checkpoint(note.text)
        origin = checkpoint.origin

        await self._links.answer_challenge(note, checkpoint, epoch := _parse_epoch(request.headers))
        try:
            # 1. The log is known (404), and the witness has not forgotten anything about it (503).
            if origin not in self._logs.sites:
                raise NotFoundError("the witness has no roster for this origin")
            await self._logs.wait_until_caught_up(origin)

            # 2. The log key and a replica majority of the newest roster signed the checkpoint (403).
            chain = self._logs.sites[origin].chain
            _authorize_checkpoint(note, chain, epoch)
        except (NotFoundError, AuthorizationError):
            self._links.open_challenge(note, checkpoint)
            raise

        async def cosign_checkpoint() -> Response:
            if (newest_chain := self._logs.sites[origin].chain) is not chain:
                _authorize_checkpoint(note, newest_chain, epoch)

            # 3. It extends the cosigned tree (400, 409, 422). No await separates that check from the write.
            previous = self._logs.get_record(origin)
            record = rules.record_if_witnessed(previous, note, newest_chain)
            record, response = self._extend_tree(record, submission, note, checkpoint, newest_chain)
            if response.status != 200 and rules.has_known_quorum(previous):
                record = replace(record, witnessed=previous.witnessed)  # It may be the evidence of a fork.
            elif response.status == 422 and _is_witnessed(note, newest_chain):
                # The cosigned tree may be on an abandoned branch.
                record = rules.adopt_witnessed(record, self._logs.create_cosignature)
            self._logs.put_record(record)

            # 4. The reply is sent only once its tree is durable, whichever request wrote it.
            await self._logs.wait_until_durable(origin)
            return response

        # Any reader of a checkpoint can replay it, so a replay does not use the share of new checkpoints.
        is_new = _is_extension(self._logs.get_record(origin), submission, checkpoint)
        client = (chain.enrolment.origin, "checkpoint" if is_new else "replay")
        return await self._share.run_in_turn(client, len(request.body), cosign_checkpoint)

    async def _wait_for_turn(self, origin: str, request_kind: str) -> None:
        """A site has one share for each `request_kind`. All unknown origins count as one site.

        A read costs the bytes that the witness holds for the log, which bound its reply.
        """
        site = self._logs.sites.get(origin)
        size_bytes = self._logs.count_stored_bytes(origin) if site else 0
        await self._share.wait_for_turn((site and site.chain.enrolment.origin, request_kind), size_bytes)

    def _extend_tree(
        self,
        record: LogRecord,
        submission: AddCheckpoint,
        note: Note,
        checkpoint: Checkpoint,
        chain: RosterChain,
    ) -> tuple[LogRecord, Response]:
        cosigned = rules.read_checkpoint(record.origin, record.cosigned)
        if checkpoint.size == cosigned.size and checkpoint != cosigned:
            record = _keep_conflict(record, note, chain)
        if submission.old_size > checkpoint.size:
            error = FormatError(f"old size {submission.old_size} exceeds the tree size {checkpoint.size}")
            return record, encode_error(error)
        if submission.old_size != cosigned.size:
            return record, Response(409, b"%d\n" % cosigned.size, {"content-type": SIZE_CONTENT_TYPE})
        try:
            verify_consistency(
                cosigned.size, checkpoint.size, submission.proof, cosigned.root, checkpoint.root
            )
        except VerificationError as failure:
            if checkpoint.size > cosigned.size:
                record = _keep_conflict(record, note, chain)
            return record, encode_error(failure)

        cosignature = self._logs.create_cosignature(note.text)
        self._cosignature_count += 1
        if record.cosigned is None or checkpoint != cosigned:
            valid_note = rules.select_valid_signatures(note, chain, chain.roster.internal_keys)
            record = rules.record_extension(record, valid_note.add_signatures([cosignature]))
        return record, Response(200, cosignature.encode(), _TEXT_HEADERS)

    async def _serve_monitoring(self, request: Request) -> Response:
        match = _MONITORING_PATH_PATTERN.fullmatch(request.path)
        if match is None or (origin := self._logs.origins_by_hash.get(match[1])) is None:
            raise NotFoundError("the witness knows no log at this path")
        await self._wait_for_turn(origin, "public read")
        await self._logs.wait_until_caught_up(origin)
        record = self._logs.get_record(origin)
        await self._logs.wait_until_durable(origin)
        if match[2] == "conflicts":
            return Response(200, msgspec.json.encode(record.conflicts), {"content-type": JSON_CONTENT_TYPE})
        if record.cosigned is None:
            raise NotFoundError("the witness has not cosigned this log")
        return Response(200, record.cosigned.encode(), _TEXT_HEADERS)

    def _check_owner_serial(self, request: Request) -> None:
        """Only the file applies: a certificate names no log, and this witness may hold other sites' logs."""
        if (peer := request.peer) is not None and peer.role == "owner":
            file_serial = self._environment.get_revocations().minimum_operator_serial
            check_client_serial((), peer.role, peer.serial, file_serial)

    async def _get_build_info(self, _message: Empty, request: Request) -> BuildInfo:
        self._check_owner_serial(request)
        return BuildInfo(version=__version__)

    async def _list_vendor_keys(self, _message: Empty, _: Request) -> VendorKeys:
        return VendorKeys(keys=self._environment.get_revocations().vendor_keys)

    async def _check_stop(self, _message: Empty, _: Request) -> StopVerdict:
        return await self._stop_check.check_stop([site.chain.roster for site in self._logs.sites.values()])

    async def _list_authorities(self, _message: Empty, request: Request) -> OutboundAuthorities:
        self._check_owner_serial(request)
        return OutboundAuthorities(certificates=self._environment.list_outbound_authorities())

    async def _add_roster(self, message: messages.AddRoster, request: Request) -> Empty:
        sites = self._logs.sites
        notes = message.expand_notes(lambda origin: sites[origin].chain if origin in sites else None)

        async def store_chain() -> None:
            is_signed = SIGNER_HEADER in request.headers
            signer = (await verify_request(request, self._key_name))[0] if is_signed else None
            await self._links.add_chain(self._logs.verify_admitted_chain(notes), signer)
            await self._logs.wait_until_durable(origin)

        origin = self._logs.verify_admitted_chain(notes[:1]).enrolment.origin
        await self._share.run_in_turn((origin, "roster"), len(request.body), store_chain)
        return Empty()

    async def _report_log(self, query: messages.LogQuery, signer: VerifierKey) -> messages.LogReport:
        site = self._logs.sites.get(query.origin)
        is_replica = site is not None and signer in site.chain.roster.internal_keys
        await self._wait_for_turn(query.origin, "replica read" if is_replica else "public read")
        await self._logs.wait_until_caught_up(query.origin)
        if query.origin not in self._logs.sites:
            return messages.LogReport(roster_notes=(), checkpoint=None)
        chain = self._logs.sites[query.origin].chain
        record = self._logs.get_record(query.origin)
        note = record.cosigned
        if note is not None and query.origin == chain.roster.origin:
            # The new timestamp lets an auditor prove that the log had not grown by this time. An ended
            # generation gets none, because the site's releases continue in its successor.
            held = parse_note(note.encode())
            if record.witnessed is not None and rules.has_known_quorum(record):  # Then no report is stale.
                held = parse_note(record.witnessed.encode()).add_signatures(held.signatures)
            note = held.add_signatures([self._logs.create_cosignature(held.text)]).encode().decode()
        await self._logs.wait_until_durable(query.origin)
        return messages.LogReport(
            roster_notes=chain.notes,
            checkpoint=note.encode() if note else None,
            trees=rules.list_cosigned_trees(record) if query.lists_trees else (),
            replaced_trees=record.replaced_trees if query.lists_trees else (),
        )

    async def _read_known_checkpoints(
        self, query: messages.LogQuery, _request: Request
    ) -> messages.KnownCheckpoints:
        # This never waits for a catch-up, so witnesses that all rebooted cannot wait for one another.
        if query.origin not in self._logs.sites:
            return messages.KnownCheckpoints(roster_notes=(), checkpoints=[])
        await self._wait_for_turn(query.origin, "known checkpoints")
        roster_notes = self._logs.sites[query.origin].chain.notes
        record = self._logs.get_record(query.origin)
        await self._logs.wait_until_durable(query.origin)
        notes = [note.encode() for note in (record.cosigned, record.witnessed) if note is not None]
        return messages.KnownCheckpoints(roster_notes=roster_notes, checkpoints=notes)

    async def _read_known_batch(
        self, batch: messages.LogQueryBatch, request: Request
    ) -> messages.KnownCheckpointsBatch:
        """Leave out a log that waits for a sync or for its share, so that it cannot delay the others."""
        tasks = [asyncio.create_task(self._read_known_checkpoints(each, request)) for each in batch.queries]
        try:
            await asyncio.wait(tasks, timeout=MIN_OVERDUE_SECONDS / 2)
            return messages.build_reply_batch(
                task.result() if task.done() and not task.exception() else None for task in tasks
            )
        finally:
            for task in tasks:
                task.cancel()

    async def _find_differing_logs(
        self, query: messages.LogRoots, request: Request
    ) -> messages.DifferingLogs:
        indexes = (await self._find_longer_logs(query, request)).indexes
        other_indexes = [
            index
            for index, log in enumerate(query.logs)
            if index not in indexes and self._has_other_tree(log)
        ]
        return messages.DifferingLogs(indexes=indexes, other_indexes=other_indexes)

    def _has_other_tree(self, log: messages.LogRoot) -> bool:
        note = self._logs.get_record(log.origin).cosigned if log.origin in self._logs.sites else None
        return note is not None and rules.read_checkpoint(log.origin, note).root != log.root

    async def _find_longer_logs(
        self, query: messages.LogSizes | messages.LogRoots, _request: Request
    ) -> messages.LongerLogs:
        # The site with the least debt pays, so that none can block a query that names others too.
        sites = filter(None, (self._logs.sites.get(log.origin) for log in query.logs))
        if clients := [(site.chain.enrolment.origin, "longer logs") for site in sites]:
            await self._share.wait_for_turn(min(clients, key=self._share.get_debt_seconds))
        return messages.LongerLogs(
            indexes=[index for index, log in enumerate(query.logs) if self._is_longer(log)]
        )

    def _is_longer(self, log: messages.LogSize) -> bool:
        if (site := self._logs.sites.get(log.origin)) is None:
            return False
        record = self._logs.get_record(log.origin)
        return site.chain.roster.origin != log.origin or any(
            rules.read_checkpoint(log.origin, note).size > log.size
            for note in (record.cosigned, record.witnessed)
        )


def _parse_epoch(headers: Mapping[str, str]) -> int:
    epoch_header = headers.get(messages.ROSTER_EPOCH_HEADER, "0").encode(errors="replace")
    return parse_decimal(epoch_header, messages.ROSTER_EPOCH_HEADER)


def _authorize_checkpoint(note: Note, chain: RosterChain, epoch: int) -> None:
    if epoch > chain.roster.epoch:
        raise AuthorizationError(f"the witness's roster chain ends at epoch {chain.roster.epoch}")
    try:
        chain.roster.verify_replica_signatures(note)
    except VerificationError as error:
        raise AuthorizationError(f"under roster epoch {chain.roster.epoch}: {error}") from error


def _is_witnessed(note: Note, chain: RosterChain) -> bool:
    """Only the newest roster counts, so that retired witnesses cannot move this one to another branch."""
    try:
        chain.roster.verify_checkpoint(note)
    except VerificationError:
        return False
    return True


def _is_extension(record: LogRecord, submission: AddCheckpoint, checkpoint: Checkpoint) -> bool:
    cosigned = rules.read_checkpoint(record.origin, record.cosigned)
    if not submission.old_size == cosigned.size < checkpoint.size:
        return False
    try:
        verify_consistency(cosigned.size, checkpoint.size, submission.proof, cosigned.root, checkpoint.root)
    except VerificationError:
        return False
    return True


def _keep_conflict(record: LogRecord, note: Note, chain: RosterChain) -> LogRecord:
    updated = rules.record_conflict(record, rules.select_valid_signatures(note, chain))
    if updated is not record:
        logger.error(
            "site %s submitted a checkpoint that conflicts with the cosigned one", chain.enrolment.site
        )
    return updated
