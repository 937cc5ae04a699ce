"""A replica's requests to shards. A site's leaves leave only under a witnessed checkpoint."""

import asyncio
import collections
import contextlib
import dataclasses
import functools
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import Any, NamedTuple, TypeVar

from egressgate.api import shard, witness
from egressgate.api.erasure import ADD_ERASURE_PROOF, ErasureProof
from egressgate.api.roster_proof import SignedReport, build_shard_query
from egressgate.api.rosters import ADD_ROSTER, ChainRequest, add_rosters, call_with_chain
from egressgate.api.usage_evidence import CONFIRM_MODEL_USAGE, ModelClaimsRequest
from egressgate.errors import (
    AuthorizationError,
    NotFoundError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.log_state import Leaf, is_payload_omitted, verify_payload_digest
from egressgate.ledger.payload_file import PayloadFile, count_chunks
from egressgate.ledger.roster import Mirror
from egressgate.lineage.usage_claims import UsageClaim
from egressgate.node.environment import Environment
from egressgate.signedlog.keyring import Keyring
from egressgate.signedlog.outbound_paths import OutboundPaths
from egressgate.signedlog.records import StoreCheckpoint
from egressgate.storage.tables import ScheduleRebuild
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.merkle import Frontier, hash_leaf
from egressgate.tlog.note import Note, parse_note
from egressgate.transport.call_history import Candidate
from egressgate.transport.calls import Attempt, run_call
from egressgate.transport.chunk_transfer import FileUpload, deliver_files
from egressgate.transport.coding_negotiation import CodingNegotiator
from egressgate.transport.group_client import ShardClient
from egressgate.transport.replica_race import RangeRoute
from egressgate.transport.rpc import (
    Call,
    EncodedMessage,
    Endpoint,
    Reply,
    call_endpoint,
    encode_message,
)
from egressgate.transport.signed import SIGNER_HEADER, Credentials, TrailingChunks
from egressgate.transport.timing import (
    CALL_TIMEOUT_SECONDS,
    MAX_CALL_SECONDS,
)
from egressgate.transport.transfer_window import DeliveryPath

_Result = TypeVar("_Result")


class ChunkRange(NamedTuple):
    """Chunks of a leaf's file, which were read and verified against `digests`."""

    generation: int
    leaf_index: int
    file_index: int
    start: int
    data: bytes
    digests: bytes


class ShardRequests(OutboundPaths):
    def __init__(
        self,
        environment: Environment,
        member_id: int,
        keyring: Keyring,
        get_chain: Callable[[], RosterChain],
        schedule_rebuild: ScheduleRebuild,
    ) -> None:
        super().__init__(environment, member_id, keyring, get_chain)
        self._schedule_rebuild = schedule_rebuild
        self._paths: dict[str, DeliveryPath] = collections.defaultdict(DeliveryPath)  # By `Mirror.shard`.
        self._negotiator = CodingNegotiator(shard.DELIVER.path)
        self.count_omitted_links: Callable[[], int] = lambda: 0  # Requests name these by their digest.

    def open_mirror_connection(self, chunk_count: int = 0) -> None:
        """Prepare the connections for `chunk_count` chunks, at the two replicas that a delivery prefers.

        The witnesses' replies may yet show that the first one's host is slow.
        """
        if (mirror := self._get_chain().enrolment.mirror) is not None:
            connection_count = self._paths[mirror.shard].count_connections(chunk_count)
            for url in self._list_mirror_urls(mirror)[:2]:
                self._environment.open_connection(url, connection_count)

    def has_suspect_mirror(self) -> bool:
        """Return whether deliveries avoid the direct path to any replica of the shard."""
        mirror, history = self._get_chain().enrolment.mirror, self._history
        urls = mirror.urls if mirror else ()
        return any(Candidate(url) in history.suspects or url in history.working_relays for url in urls)

    async def send_mirror_rosters(self, chain: RosterChain, mirror: Mirror) -> None:
        """Return once a majority of `mirror` stores `chain`, which must be final."""
        send_page = functools.partial(
            self._send_mirror_request, chain, mirror, {"generation": chain.roster.generation}, ADD_ROSTER
        )
        await add_rosters(send_page, chain.notes, chain.roster.epoch)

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
        message = shard.MirrorRequest(roster_notes=chain.notes, generation=generation)
        with self._record_refused_key(chain, mirror := get_mirror(chain)):
            return await self._call_mirror(shard.READ_MIRROR_HEAD, message, mirror)

    @contextlib.contextmanager
    def _record_refused_key(self, chain: RosterChain, mirror: Mirror) -> Iterator[None]:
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
        message = shard.MirrorReadRequest(roster_notes=chain.notes, generation=generation, start=start)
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

    async def deliver_files(
        self, mirror: Mirror, uploads: Sequence[FileUpload], record_progress: Callable[[], None]
    ) -> None:
        """Run `uploads`, whose requests call `send_chunks`. They start where the entries went."""
        urls, path = self._list_mirror_urls(mirror), self._paths[mirror.shard]
        await deliver_files(uploads, urls, path, record_progress, self._is_url_suspect)

    def _list_mirror_urls(self, mirror: Mirror) -> list[str]:
        return sorted(self._history.shuffle_targets(mirror.urls), key=self._is_url_suspect)

    def _is_url_suspect(self, url: str) -> bool:
        return Candidate(url) in self._history.suspects

    async def send_chunks(
        self, mirror: Mirror, chunks: ChunkRange, route: RangeRoute
    ) -> shard.ChunkDeliveryReply:
        """Send chunks of a leaf that a majority of `mirror` holds."""
        if mirror != get_mirror(chain := self._get_chain()):
            raise UnavailableError("the log has another mirror now, which gets the entries first")
        message = shard.ChunkDelivery(
            roster_notes=chain.notes,
            generation=chunks.generation,
            index=chunks.leaf_index,
            file_index=chunks.file_index,
            start=chunks.start,
            data=chunks.data,
        )
        description = _describe_chunks(message, chunks.start + count_chunks(len(chunks.data)))
        return await self._call_mirror(
            shard.DELIVER_CHUNKS, message, route=route, chunk_digests=chunks.digests, **description
        )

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
        route: RangeRoute | None = None,
        **description: Any,
    ) -> Reply:
        chain = verify_chain(message.roster_notes)
        description["generation"] = message.generation
        call = functools.partial(
            self._send_mirror_request, chain, mirror or get_mirror(chain), description, route=route
        )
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
        route: RangeRoute | None = None,
    ) -> Reply:
        description, loop = description | {"epoch": message.epoch}, asyncio.get_running_loop()
        body: ChainRequest | EncodedMessage = message
        if isinstance(message, shard.ChunkDelivery | shard.ModelChunkDelivery):
            digests = description.get("chunk_digests")  # Of `data`, which is the message's last field.
            chunks = TrailingChunks(len(message.data), digests) if digests else None
            body = await self._environment.run_in_worker(functools.partial(encode_message, message, chunks))
        else:
            route = None  # These are the rosters that the request needs.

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
            start_time, call = loop.time(), Call(endpoint, body, credentials)
            reply = await group.send_call(
                call, self.compute_timeout_seconds(), is_probe=endpoint is shard.READ_MIRROR_HEAD, route=route
            )
            path = self._paths[mirror.shard]
            path.round_trip_seconds = min(path.round_trip_seconds, loop.time() - start_time)
            return reply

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
