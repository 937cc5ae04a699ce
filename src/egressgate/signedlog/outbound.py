"""Every request that a replica sends across the boundary. No other module holds the outbound HTTP client.

Each method sends one closed message type, and each request is in the send journal before it is sent.
A checkpoint beyond the genesis entry leaves only with a replica majority's cosignatures, and a site's leaves
only under a witnessed checkpoint.
"""

import asyncio
import contextlib
import dataclasses
import functools
import hashlib
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import Any, Protocol, TypeVar

import msgspec
from msgspec.structs import replace

from egressgate.api import shard, witness
from egressgate.api.erasure import ADD_ERASURE_PROOF, ErasureProof
from egressgate.api.gate import SendRecord
from egressgate.api.log import SERVER_TIME_HEADER
from egressgate.api.roster_proof import SignedReport, build_shard_query
from egressgate.api.rosters import ADD_ROSTER, ChainRequest, add_rosters, call_with_chain, select_first_epoch
from egressgate.api.usage_evidence import CONFIRM_MODEL_USAGE, ModelClaimsRequest
from egressgate.errors import (
    AuthorizationError,
    EgressGateError,
    FormatError,
    NotFoundError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.abandoned_branches import count_shared_links
from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.log_state import Leaf, build_genesis_leaf, is_payload_omitted, verify_payload_digest
from egressgate.ledger.payload_file import PayloadFile, compute_chunk_digests, count_chunks
from egressgate.ledger.roster import MAX_CLOCK_SKEW_SECONDS, Mirror, Roster, Witness
from egressgate.lineage.usage_claims import UsageClaim
from egressgate.node.environment import Environment
from egressgate.signedlog.keyring import Keyring
from egressgate.signedlog.records import StoreCheckpoint
from egressgate.signedlog.send_journal import SendJournal
from egressgate.signedlog.witness_timeouts import WitnessTimeouts
from egressgate.storage.tables import ScheduleRebuild
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.keys import SigningKey, parse_verifier_key
from egressgate.tlog.merkle import Frontier, hash_leaf
from egressgate.tlog.note import Note, NoteSignature, parse_note, select_signatures, sign_text
from egressgate.tlog.witness_protocol import AddCheckpoint, parse_add_checkpoint
from egressgate.transport.awaited_servers import AwaitedServers
from egressgate.transport.call_history import CallHistory, Candidate
from egressgate.transport.calls import Answers, Attempt, Spawn, run_call
from egressgate.transport.coding_negotiation import CodingNegotiator
from egressgate.transport.content_coding import inflate_body
from egressgate.transport.group_client import ShardClient
from egressgate.transport.interfaces import HttpClient, Request, Response
from egressgate.transport.rpc import Call, Endpoint, Reply, call_endpoint, decode_body
from egressgate.transport.signed import SIGNER_HEADER, Credentials
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MAX_CALL_SECONDS, MAX_SYNC_SECONDS

WitnessAttempt = Attempt[str]  # Its target is the URL of a witness.

_OUTBOUND_PATHS = frozenset((witness.ADD_CHECKPOINT_PATH, ADD_ROSTER.path, witness.REPORT_LOG.path)) | {
    each.path
    for each in (
        shard.DELIVER,
        shard.READ_MIRROR_HEAD,
        shard.READ_MIRROR,
        shard.READ_PROPOSAL,
        shard.DELIVER_CHUNKS,
        shard.READ_MIRROR_CHUNKS,
        shard.STAGE_MODEL_CHUNKS,
        CONFIRM_MODEL_USAGE,
        ADD_ERASURE_PROOF,
        witness.READ_KNOWN_CHECKPOINTS,
    )
}


class Relays(Protocol):
    """The followers that can send a request for this replica."""

    def list_relay_ids(self) -> Sequence[int]: ...

    def create_client(self, member_id: int, **description: Any) -> HttpClient:
        """Return a client whose requests `member_id` journals with `description`, and sends."""


_Result = TypeVar("_Result")


class _JournalledClient:
    """An `HttpClient` that journals each request with the description of what it carries."""

    def __init__(
        self,
        environment: Environment,
        journal: SendJournal,
        awaited_servers: AwaitedServers,
        get_chain: Callable[[], RosterChain],
        roster_note: str | None,
        /,
        **description: Any,
    ) -> None:
        self._environment = environment
        self._journal = journal
        self._awaited_servers = awaited_servers
        self._get_chain = get_chain
        self._roster_note = roster_note
        self._description = description

    async def send_request(self, base_url: str, request: Request, timeout_seconds: float) -> Response:
        body = inflate_body(request)
        is_checkpoint = request.path == witness.ADD_CHECKPOINT_PATH
        notes = self._get_chain().notes
        # The journal keeps a roster that the log lacks by now, because a recovery may find it abandoned.
        unlogged_note = None if (self._roster_note or notes[-1]) in reversed(notes) else self._roster_note
        record = SendRecord(
            sequence=self._journal.next_sequence,
            time=int(self._environment.get_time_seconds()),
            url=base_url.rstrip("/") + request.path,
            size_bytes=len(body),
            sha256=hashlib.sha256(body).digest(),
            wire_size_bytes=None if body is request.body else len(request.body),
            roster_note=unlogged_note or notes[-1],
            signed_tree=parse_add_checkpoint(body).note if is_checkpoint else None,
            **self._description,
        )
        await self._record_request(record)
        request = replace(request, record_repeat=functools.partial(self._record_request, record))
        exchange = self._environment.http.send_request(base_url, request, timeout_seconds)
        response = await self._awaited_servers.track_request(base_url, request.path, exchange)
        time_seconds = int(self._environment.get_time_seconds())
        if record.chunk_digests and _is_file_complete(response) and _confirms_time(response, time_seconds):
            self._journal.record_completion(record, time_seconds)
        return response

    async def _record_request(self, record: SendRecord) -> None:
        time_seconds = int(self._environment.get_time_seconds())
        self._journal.record_request(replace(record, sequence=self._journal.next_sequence, time=time_seconds))
        await asyncio.sleep(0)  # The requests of one round then share one sync.
        await self._journal.sync_records()  # A power loss would remove an unsynced record without a trace.


def _confirms_time(response: Response, time_seconds: int) -> bool:
    """Return whether the shard's clock agrees with `time_seconds`."""
    with contextlib.suppress(ValueError):
        shard_seconds = int(response.headers.get(SERVER_TIME_HEADER, time_seconds))
        return abs(shard_seconds - time_seconds) <= MAX_CLOCK_SKEW_SECONDS
    return False


def _is_file_complete(response: Response) -> bool:
    """It checks no signature, because a relay passes the reply on unverified."""
    with contextlib.suppress(FormatError):
        if response.status == 200:
            return not decode_body(response.body, shard.ChunkDeliveryReply, is_json=False).indexes
    return False


class Outbound:
    def __init__(
        self,
        environment: Environment,
        member_id: int,
        keyring: Keyring,
        get_chain: Callable[[], RosterChain],
        schedule_rebuild: ScheduleRebuild,
    ) -> None:
        self.journal = SendJournal(environment.disk, environment.random)
        self._environment = environment
        self._member_id = member_id
        self._keyring = keyring
        self._get_chain = get_chain
        self._schedule_rebuild = schedule_rebuild
        self._history = CallHistory(environment.random)
        self._negotiator = CodingNegotiator(shard.DELIVER.path)
        self.awaited_servers = AwaitedServers()
        self._witness_timeouts = WitnessTimeouts(self.compute_timeout_seconds)
        self.limit_witness_calls = self._witness_timeouts.limit_calls
        self.relays: Relays | None = None
        self.count_omitted_links: Callable[[], int] = lambda: 0  # Requests name these by their digest.
        self.get_receipted_size: Callable[[int], int] = lambda _: 0  # Its argument is a generation.
        self.recovery_chain: RosterChain | None = None  # It replaces each branch that it may read.
        self._next_chain: RosterChain | None = None

    @contextlib.contextmanager
    def use_witness_urls(self, next_chain: RosterChain) -> Iterator[None]:
        """Reach the witnesses at the URLs in the owner's next roster, which changes nothing else."""
        self._next_chain = next_chain
        try:
            yield
        finally:
            self._next_chain = None

    def _get_approving_chain(self) -> RosterChain:
        """Return the chain whose last roster approves the present destinations."""
        chain, next_chain = self._get_chain(), self._next_chain
        return next_chain if next_chain is not None and next_chain.notes[:-1] == chain.notes else chain

    def count_hedges(self) -> int:
        return self._history.hedge_count

    def create_relay_client(
        self, base_url: str, path: str, via: int | None, description: dict[str, Any]
    ) -> HttpClient:
        """Return the client for a request of the leader. A follower is no proxy to any other destination."""
        chain = self._get_chain()
        approved_urls = {each.url for roster in chain.rosters[-2:] for each in roster.witnesses}
        approved_urls.update(url for mirror in chain.list_mirrors() for url in mirror.urls)
        if base_url not in approved_urls or path not in _OUTBOUND_PATHS:
            raise UnavailableError(f"no roster of member {self._member_id} approves this destination")
        note = description.pop("roster_note", b"").decode()
        encoded_notes = description.pop("earlier_roster_notes", None)
        earlier_notes = msgspec.msgpack.decode(encoded_notes, type=tuple[str, ...]) if encoded_notes else ()
        return self._create_note_client(via, note or None, description, earlier_notes)

    def open_mirror_connection(self, request_count: int = 1) -> None:
        """Prepare a connection for each request to the shard replica that a delivery goes to first."""
        if (mirror := self._get_chain().enrolment.mirror) is not None:
            urls = self._history.shuffle_targets(mirror.urls)
            self._environment.open_connection(
                min(urls, key=lambda url: Candidate(url) in self._history.suspects), request_count
            )

    def has_suspect_mirror(self) -> bool:
        """Return whether deliveries avoid the direct path to any replica of the shard."""
        mirror, history = self._get_chain().enrolment.mirror, self._history
        urls = mirror.urls if mirror else ()
        return any(Candidate(url) in history.suspects or url in history.working_relays for url in urls)

    async def call_witnesses(
        self,
        rosters: Sequence[Roster],
        send: Callable[[Witness, WitnessAttempt], Awaitable[None]],
        is_enough: Callable[[], bool],
        spawn: Spawn | None,
        *,
        operation: str,
        straggler_seconds: float | None = None,
    ) -> Answers[str, None]:
        """Run `send` for each witness of `rosters` until `is_enough()`. The rest continue in `spawn`."""
        if (chain := self._get_approving_chain()) is self._next_chain:
            rosters = [*rosters, chain.roster]
        witnesses = {each.key: each for roster in rosters for each in roster.witnesses}.values()

        async def send_request(attempt: WitnessAttempt) -> None:
            # While a witness changes its key, its URL has two. It can answer for only one of them.
            *old_witnesses, newest_witness = (each for each in witnesses if each.url == attempt.target)
            for old_witness in old_witnesses:
                with contextlib.suppress(EgressGateError):
                    await send(old_witness, attempt)
            await send(newest_witness, attempt)

        # Equally fast witnesses reply in the order of the requests. Shuffling puts each in some quorums.
        urls = list(dict.fromkeys(each.url for each in witnesses))
        self._environment.random.shuffle(urls)
        call = functools.partial(
            run_call,
            self._history,
            [Candidate(url, via) for via in (None, *self._list_relay_ids()) for url in urls],
            timeout_seconds=self.compute_timeout_seconds(),
            needed_count=max(roster.witness_threshold for roster in rosters),
            is_enough=lambda _: is_enough(),
            fan_out="all",
            operation=operation,
            fails_fast=True,
            max_timeout_seconds=MAX_CALL_SECONDS,
            straggler_seconds=straggler_seconds,
            spawn=spawn,
        )
        return await self._witness_timeouts.run_call(urls, send_request, call)

    async def send_checkpoint(
        self,
        attempt: WitnessAttempt,
        note: Note,
        old_size: int,
        proof: list[bytes],
        epoch: int | None = None,
        next_chain: RosterChain | None = None,
        *,
        log_key: str | None = None,
    ) -> Response:
        """Send a C2SP `add-checkpoint` request.

        If the log's own roster does not name the witness, the lost roster `epoch` or `next_chain` does.
        The signature of `log_key` replaces that of the roster's log key.
        """
        roster = self._get_chain().roster
        roster.verify_replica_signatures(note)
        if log_key is not None and log_key != roster.log_key:
            cosignatures = select_signatures(note.signatures, roster.signer_keys[1:])
            note = Note(note.text, (self._sign_with_log_key(note.text, log_key), *cosignatures))
        return await self._post_checkpoint(attempt, roster, note, old_size, proof, epoch, next_chain)

    async def send_genesis_checkpoint(self, attempt: WitnessAttempt, chain: RosterChain) -> Response:
        """Ask a standard witness for its size in the newest generation of `chain`, which the log may lack.

        The rosters determine the checkpoint. With an old size of 1, it changes no witness's tree.
        """
        roster = chain.roster
        first_epoch = next(each.epoch for each in chain.rosters if each.generation == roster.generation)
        root = hash_leaf(build_genesis_leaf(chain.notes[: first_epoch + 1]).entry)
        text = Checkpoint(roster.origin, 1, root).encode()
        note = Note(text, (self._sign_with_log_key(text, roster.log_key),))
        return await self._post_checkpoint(attempt, roster, note, 1, [], roster.epoch, chain)

    def _sign_with_log_key(self, text: bytes, log_key: str) -> NoteSignature:
        if (key := self._keyring.find_key(log_key)) is None:
            raise UnavailableError(f"key_directory of member {self._member_id} lacks the log key {log_key}")
        return sign_text(text, key)

    async def _post_checkpoint(
        self,
        attempt: WitnessAttempt,
        roster: Roster,
        note: Note,
        old_size: int,
        proof: list[bytes],
        epoch: int | None,
        next_chain: RosterChain | None,
    ) -> Response:
        checkpoint = roster.parse_own_checkpoint(note)
        request = Request(
            "POST",
            witness.ADD_CHECKPOINT_PATH,
            AddCheckpoint(old_size, proof, note.encode()).encode(),
            {witness.ROSTER_EPOCH_HEADER: str(roster.epoch)},
        )
        client = self._create_client(
            attempt.via,
            next_chain,
            generation=roster.generation,
            tree_size=checkpoint.size,
            root=checkpoint.root,
            **({} if epoch is None else {"epoch": epoch}),  # A relay accepts no null.
        )
        return await attempt.bind_client(client).send_request(
            attempt.target, request, attempt.timeout_seconds
        )

    async def send_roster(
        self, attempt: WitnessAttempt, target: Witness, next_chain: RosterChain | None = None
    ) -> None:
        """Send the log's own chain. `next_chain` only approves a witness that is not in it."""
        chain, held_keys = (
            self._get_chain(),
            {key.verifier.encode(): key for key in self._keyring.list_cosignature_keys()},
        )
        # The witness usually holds the last roster but one.
        rosters = (*reversed(chain.rosters[:-1]), chain.roster)
        vkeys = dict.fromkeys(roster.replicas[self._member_id].key for roster in rosters)
        if any(roster.supersessions for roster in chain.rosters):  # Or one of the superseded branch.
            vkeys |= dict.fromkeys(held_keys)
        keys = [held_keys[vkey] for vkey in vkeys if vkey in held_keys]

        async def send_page(page: ChainRequest) -> None:
            client = self._create_client(
                attempt.via, next_chain or chain, generation=chain.roster.generation, epoch=page.epoch
            )
            await witness.send_endorsed_links(
                attempt.bind_client(client),
                target,
                page,
                keys,
                self._environment.random,
                attempt.timeout_seconds,
            )

        # A third party's witness may be of version 0.4.0, which accepts only a whole chain.
        await add_rosters(send_page, chain.notes, select_first_epoch(chain.notes, 0))

    async def send_mirror_rosters(self, chain: RosterChain, mirror: Mirror) -> None:
        """Return once a majority of `mirror` stores `chain`, which must be final."""
        send_page = functools.partial(
            self._send_mirror_request, chain, mirror, {"generation": chain.roster.generation}, ADD_ROSTER
        )
        await add_rosters(send_page, chain.notes, chain.roster.epoch)

    async def fetch_report(
        self,
        attempt: WitnessAttempt,
        target: Witness,
        roster: Roster | None = None,
        *,
        lists_trees: bool = False,
        chain: RosterChain | None = None,
    ) -> witness.LogReport:
        """Ask for the generation of `roster`, by default the log's own. `chain` approves `target`."""
        roster = roster or self._get_chain().roster
        client = self._create_client(attempt.via, chain, generation=roster.generation, epoch=roster.epoch)
        return await call_endpoint(
            attempt.bind_client(client),
            attempt.target,
            witness.REPORT_LOG,
            witness.LogQuery(origin=roster.origin, lists_trees=lists_trees),
            attempt.timeout_seconds,
            self._create_credentials(self._get_chain(), parse_verifier_key(target.key).name, target.key),
        )

    async def fetch_signed_report(
        self, attempt: WitnessAttempt, target: Witness, roster: Roster, nonce: bytes
    ) -> tuple[witness.LogReport, SignedReport]:
        """Like `fetch_report`, and return the reply for a third party to verify too."""
        client = self._create_client(attempt.via, generation=roster.generation, epoch=roster.epoch)
        credentials = self._create_credentials(
            self._get_chain(), parse_verifier_key(target.key).name, target.key
        )
        call = Call(
            witness.REPORT_LOG,
            witness.LogQuery(origin=roster.origin),
            dataclasses.replace(credentials, nonce=nonce),
        )
        response = await attempt.bind_client(client).send_request(
            attempt.target, call.request, attempt.timeout_seconds
        )
        signed = SignedReport(signer=call.request.headers[SIGNER_HEADER], response=response)
        return call.decode_reply(response), signed

    async def fetch_signed_head(self, chain: RosterChain, nonce: bytes) -> SignedReport:
        """Like `fetch_signed_report`, from the shard. Raise `UnavailableError` unless it accepts the key."""
        mirror, roster = get_mirror(chain), chain.roster
        credentials = dataclasses.replace(
            self._create_credentials(chain, mirror.shard, mirror.key), nonce=nonce
        )
        call = Call(shard.READ_MIRROR_HEAD, build_shard_query(chain), credentials)

        async def send_query(attempt: Attempt[str]) -> SignedReport:
            client = self._create_client(attempt.via, chain, generation=roster.generation, epoch=roster.epoch)
            response = await attempt.bind_client(client).send_request(
                attempt.target, call.request, attempt.timeout_seconds
            )
            call.decode_reply(response)
            return SignedReport(signer=call.request.headers[SIGNER_HEADER], response=response)

        answers = await run_call(
            self._history,
            [Candidate(url, via) for via in (None, *self._list_relay_ids()) for url in mirror.urls],
            send_query,
            self.compute_timeout_seconds(),
            operation=shard.READ_MIRROR_HEAD.path,
            fails_fast=True,
            max_timeout_seconds=MAX_CALL_SECONDS,
        )
        if not answers.replies:
            raise UnavailableError(
                f"standard witnesses cannot confirm the roster, and {mirror.shard} has not: "
                f"{answers.describe_errors()}"
            )
        return next(iter(answers.replies.values()))

    async def fetch_mirror_head(self, generation: int, chain: RosterChain) -> shard.MirrorHead:
        message = shard.MirrorRequest(
            roster_notes=self._select_read_chain(chain).notes, generation=generation
        )
        with self._record_refused_key(chain, mirror := get_mirror(chain)):
            return await self._call_mirror(shard.READ_MIRROR_HEAD, message, mirror)

    def _select_read_chain(self, branch: RosterChain) -> RosterChain:
        chain = self.recovery_chain
        return chain if chain is not None and chain.may_read_branch(branch) else branch

    @contextlib.contextmanager
    def _record_refused_key(self, chain: RosterChain, mirror: Mirror) -> Iterator[None]:
        chain = self._select_read_chain(chain)
        signing_key = self._select_request_key(chain, mirror.shard)
        try:
            yield
        except AuthorizationError:
            self._keyring.refused_keys[chain.head_sha256, mirror.shard].add(signing_key.verifier)
            raise

    async def fetch_mirror_page(
        self, chain: RosterChain, generation: int, start: int, mirror: Mirror | None = None
    ) -> shard.MirrorPage:
        """Read from `mirror`, by default that of `chain`, which may be newer than a restored log's own."""
        notes = self._select_read_chain(chain).notes
        message = shard.MirrorReadRequest(roster_notes=notes, generation=generation, start=start)
        return await self._call_mirror(shard.READ_MIRROR, message, mirror or get_mirror(chain))

    async def fetch_known_checkpoints(
        self, chain: RosterChain, generation: int, mirror: Mirror
    ) -> list[witness.KnownCheckpoints]:
        """Return the unverified replies of a majority of `mirror`. The request needs no key."""
        query = witness.LogQuery(origin=chain.enrolment.format_origin(generation))

        async def send_query(attempt: Attempt[str]) -> witness.KnownCheckpoints:
            client = self._create_client(attempt.via, chain, generation=generation, epoch=chain.roster.epoch)
            return await call_endpoint(
                attempt.bind_client(client),
                attempt.target,
                witness.READ_KNOWN_CHECKPOINTS,
                query,
                attempt.timeout_seconds,
            )

        majority = len(mirror.urls) // 2 + 1
        answers = await run_call(
            self._history,
            [Candidate(url, via) for via in (None, *self._list_relay_ids()) for url in mirror.urls],
            send_query,
            CALL_TIMEOUT_SECONDS,
            needed_count=majority,
            is_enough=lambda answers: len(answers.replies) >= majority,
            fan_out="all",
            operation=witness.READ_KNOWN_CHECKPOINTS.path,
            fails_fast=True,
            max_timeout_seconds=MAX_CALL_SECONDS,
        )
        if len(answers.replies) < majority:
            raise UnavailableError(f"no majority of {mirror.shard} answered: {answers.describe_errors()}")
        return list(answers.replies.values())

    async def fetch_mirror_chain(
        self, chain: RosterChain, mirror: Mirror, link_count: int | None = None
    ) -> RosterChain:
        """Return the first `link_count` links of `chain`, by default all, and the later ones of `mirror`.

        Only a request with `roster_base` gets those.
        """
        notes = chain.notes[:link_count]
        message = shard.MirrorReadRequest(roster_notes=notes, generation=0, start=MAX_COUNT)
        call = functools.partial(self._send_mirror_request, chain, mirror, {"generation": 0})
        page = await call_with_chain(call, shard.READ_MIRROR, message, len(notes), stores_links=False)
        return verify_chain(notes + page.later_roster_notes)

    async def call_with_each_key(
        self, chain: RosterChain, mirror: Mirror, send_request: Callable[[], Awaitable[_Result]]
    ) -> _Result:
        """Repeat a request under `chain` until `mirror` accepts its key. Later requests use that key too."""
        self._keyring.refused_keys[chain.head_sha256, mirror.shard].clear()  # The shard may be restored.
        for _ in self._keyring.list_cosignature_keys()[1:]:
            with contextlib.suppress(AuthorizationError), self._record_refused_key(chain, mirror):
                return await send_request()
        return await send_request()

    async def fetch_mirror_chunks(
        self,
        chain: RosterChain,
        generation: int,
        index: int,
        file_index: int,
        chunks: range,
        mirror: Mirror | None = None,
    ) -> bytes:
        """Return unverified chunks, or raise `NotFoundError` if every replica of `mirror` lacks one."""
        message = shard.MirrorChunksRequest(
            roster_notes=chain.notes,
            generation=generation,
            index=index,
            file_index=file_index,
            start=chunks.start,
            end=chunks.stop,
        )
        try:
            reply = await self._call_mirror(
                shard.READ_MIRROR_CHUNKS, message, mirror, **_describe_chunks(message, chunks.stop)
            )
        except NotFoundError as error:  # A missing endpoint says nothing about the file.
            raise UnavailableError(f"the shard does not serve payload files: {error}") from error
        if not reply.data:
            raise NotFoundError(f"the shard lacks chunks {chunks.start} to {chunks.stop} of entry {index}")
        return reply.data

    async def send_chunks(
        self, mirror: Mirror, generation: int, index: int, file_index: int, start: int, data: bytes
    ) -> shard.ChunkDeliveryReply:
        """Send chunks of a leaf that a majority of `mirror` holds."""
        digests = await self._environment.run_in_worker(lambda: compute_chunk_digests(data))
        if mirror != get_mirror(chain := self._get_chain()):
            raise UnavailableError("the log has another mirror now, which gets the entries first")
        message = shard.ChunkDelivery(
            roster_notes=chain.notes,
            generation=generation,
            index=index,
            file_index=file_index,
            start=start,
            data=data,
        )
        description = _describe_chunks(message, start + count_chunks(len(data)))
        return await self._call_mirror(shard.DELIVER_CHUNKS, message, chunk_digests=digests, **description)

    async def stage_model_chunks(self, index: int, file: PayloadFile, start: int, data: bytes) -> list[int]:
        """Send chunks of the model log's leaf `index`, which the mirror need not have yet."""
        chain = self._get_chain()
        if not chain.enrolment.is_model_log:
            raise VerificationError("witness-quorum", "a site's chunks leave only after their entry")
        message = shard.ModelChunkDelivery(
            roster_notes=chain.notes, generation=0, index=index, file=file, start=start, data=data
        )
        return (await self._call_mirror(shard.STAGE_MODEL_CHUNKS, message)).indexes

    async def send_erasure(self, mirror: Mirror, proof: ErasureProof) -> None:
        """Send a witnessed command to `mirror`, a former shard."""
        await self._call_mirror(
            ADD_ERASURE_PROOF, proof, mirror, leaf_index=proof.entries[0].index, checkpoint=proof.checkpoint
        )

    async def fetch_proposal(self) -> shard.Proposal:
        chain = self._get_chain()
        message = shard.MirrorRequest(roster_notes=chain.notes, generation=chain.roster.generation)
        return await self._call_mirror(shard.READ_PROPOSAL, message)

    async def raise_proposal_revision(self, revision: int) -> int:
        message = shard.RevisionRequest(roster_notes=self._get_chain().notes, generation=0, revision=revision)
        return (await self._call_mirror(shard.RAISE_PROPOSAL_REVISION, message)).revision

    async def list_unproven_sites(self, claims: list[UsageClaim]) -> list[str]:
        message = ModelClaimsRequest(roster_notes=self._get_chain().notes, generation=0, claims=claims)
        return (await self._call_mirror(CONFIRM_MODEL_USAGE, message)).unproven_sites

    async def send_leaves(
        self, frontier: Frontier, leaves: list[Leaf], witnessed: StoreCheckpoint
    ) -> shard.MirrorHead:
        """Deliver `leaves`, which follow `frontier` and end at the checkpoint `witnessed`."""
        with self._rebuild_on_failure():
            checkpoint = _verify_leaves(self._get_chain(), frontier, leaves, witnessed)
        return await self._send_delivery(
            self._get_chain(), witnessed.generation, frontier.size, leaves, checkpoint, witnessed.note
        )

    async def send_model_leaves(self, frontier: Frontier, leaves: list[Leaf], note: Note) -> shard.MirrorHead:
        """Deliver the model log's `leaves` before they are witnessed. They stay inside the vendor."""
        chain = self._get_chain()
        if not chain.enrolment.is_model_log:
            raise VerificationError("witness-quorum", "a site's leaves leave only once they are witnessed")
        checkpoint = chain.roster.verify_replica_signatures(note)
        with self._rebuild_on_failure():
            _verify_root(frontier, leaves, checkpoint)
        return await self._send_delivery(chain, 0, frontier.size, leaves, checkpoint, note.encode())

    @contextlib.contextmanager
    def _rebuild_on_failure(self) -> Iterator[None]:
        try:
            yield
        except VerificationError as error:
            raise self._schedule_rebuild(
                f"stored leaves failed verification before delivery: {error}"
            ) from error

    async def _send_delivery(
        self,
        chain: RosterChain,
        generation: int,
        start: int,
        leaves: list[Leaf],
        checkpoint: Checkpoint,
        note: bytes,
    ) -> shard.MirrorHead:
        delivery = shard.Delivery(
            roster_notes=chain.notes, generation=generation, start=start, leaves=leaves, checkpoint=note
        )
        bit_set = sum([1 << offset for offset, leaf in enumerate(leaves) if is_payload_omitted(leaf)])
        omitted: dict[str, Any] = {"omitted_payloads": bit_set.to_bytes(-(-len(leaves) // 8), "little")}
        return await self._call_mirror(
            shard.DELIVER,
            delivery,
            tree_size=checkpoint.size,
            root=checkpoint.root,
            start=start,
            checkpoint=note,
            **(omitted if bit_set else {}),  # A relay of a log before format 3 may lack the field.
        )

    async def _call_mirror(
        self,
        endpoint: Endpoint[Any, Reply],
        message: shard.MirrorRequest,
        mirror: Mirror | None = None,
        **description: Any,
    ) -> Reply:
        chain = verify_chain(message.roster_notes)
        description["generation"] = message.generation
        call = functools.partial(self._send_mirror_request, chain, mirror or get_mirror(chain), description)
        # In a recovery, only a lost roster may name the shard, which stores no shorter chain.
        stores_links = endpoint is shard.DELIVER
        return await call_with_chain(
            call, endpoint, message, self.count_omitted_links(), stores_links=stores_links
        )

    async def _send_mirror_request(
        self,
        chain: RosterChain,
        mirror: Mirror,
        description: dict[str, Any],
        endpoint: Endpoint[Any, Reply],
        message: ChainRequest,
    ) -> Reply:
        description = description | {"epoch": message.epoch}

        async def call_shard(credentials: Credentials) -> Reply:
            group = ShardClient(
                self._create_client(None, chain, **description),
                mirror.urls,
                credentials,
                self._history,
                relays={
                    via: self._create_client(via, chain, **description) for via in self._list_relay_ids()
                },
                fails_fast=True,
                negotiator=self._negotiator,
            )
            return await group.call(
                endpoint,
                message,
                self.compute_timeout_seconds(),
                is_probe=endpoint is shard.READ_MIRROR_HEAD,
            )

        credentials = self._create_credentials(chain, mirror.shard, mirror.key)
        try:
            return await call_shard(credentials)
        except AuthorizationError:
            own_key = self._keyring.find_key(chain.roster.replicas[self._member_id].key)
            if own_key is None or own_key.verifier == credentials.signing_key.verifier:
                raise
        # The shard refused the roster's key earlier, and may have confirmed that roster since.
        reply = await call_shard(dataclasses.replace(credentials, signing_key=own_key))
        self._keyring.refused_keys[chain.head_sha256, mirror.shard].discard(own_key.verifier)
        return reply

    def compute_timeout_seconds(self) -> float:
        """Each attempt starts with a sync, so a shorter timeout would end every retry too."""
        return max(CALL_TIMEOUT_SECONDS, 2 * min(self.journal.sync_seconds, MAX_SYNC_SECONDS))

    def _list_relay_ids(self) -> Sequence[int]:
        return self.relays.list_relay_ids() if self.relays else ()

    def _create_client(
        self, via: int | None, next_chain: RosterChain | None = None, /, **description: Any
    ) -> HttpClient:
        """`description` has the fields of a `SendRecord` that say what the requests carry."""
        if next_chain is None:
            return self._create_note_client(via, None, description)
        earlier_notes = next_chain.notes[count_shared_links(self._get_chain().notes, next_chain.notes) : -1]
        return self._create_note_client(via, next_chain.notes[-1], description, earlier_notes)

    def _create_note_client(
        self, via: int | None, note: str | None, description: dict[str, Any], earlier_notes: RosterNotes = ()
    ) -> HttpClient:
        """`note` is the roster that justifies the requests, by default the log's newest.

        `earlier_notes` connect it to the log's chain.
        """
        if via is not None and self.relays is not None:
            relayed = dict(description)
            if note and note != self._get_chain().notes[0]:
                relayed["roster_note"] = note.encode()
            # No audit reads the model log's journals.
            if earlier_notes and not self._get_chain().enrolment.is_model_log:
                relayed["earlier_roster_notes"] = msgspec.msgpack.encode(earlier_notes)
            return self.relays.create_client(via, **relayed)
        description = description | {"earlier_roster_notes": earlier_notes or None}
        if "start" in description or "chunk_digests" in description:
            description["receipted_size"] = self.get_receipted_size(description["generation"])
        return _JournalledClient(
            self._environment,
            self.journal,
            self.awaited_servers,
            self._get_approving_chain,
            note,
            **description,
        )

    def _create_credentials(self, chain: RosterChain, audience: str, reply_key: str) -> Credentials:
        key = self._select_request_key(chain, audience)
        return Credentials(key, audience, parse_verifier_key(reply_key), self._environment.random)

    def _select_request_key(self, chain: RosterChain, audience: str) -> SigningKey:
        vkey = chain.roster.replicas[self._member_id].key
        return self._keyring.select_request_key(vkey, chain.head_sha256, audience)


def get_mirror(chain: RosterChain) -> Mirror:
    if chain.enrolment.mirror is None:
        raise UnavailableError("the log's enrolment names no mirror")
    return chain.enrolment.mirror


def _describe_chunks(message: shard.ChunkRequest, end: int) -> dict[str, Any]:
    return {
        "leaf_index": message.index,
        "file_index": message.file_index,
        "chunk_start": message.start,
        "chunk_end": end,
    }


def _verify_leaves(
    chain: RosterChain, frontier: Frontier, leaves: list[Leaf], witnessed: StoreCheckpoint
) -> Checkpoint:
    """Return the checkpoint if it has both quorums and commits to exactly these entries and payloads."""
    checkpoint = chain.rosters[witnessed.epoch].verify_checkpoint(parse_note(witnessed.note))
    _verify_root(frontier, leaves, checkpoint)
    return checkpoint


def _verify_root(frontier: Frontier, leaves: list[Leaf], checkpoint: Checkpoint) -> None:
    frontier = frontier.copy()
    for leaf in leaves:
        verify_payload_digest(leaf)
        frontier.append(hash_leaf(leaf.entry))
    if (frontier.size, frontier.compute_root()) != (checkpoint.size, checkpoint.root):
        raise VerificationError("checkpoint-root", "the leaves do not lead to the signed root")
