"""The paths across the boundary, direct or through a follower. No other module uses the outbound HTTP client.

Each request is in the send journal of the replica that sends it, before it is sent.
"""

import asyncio
import contextlib
import functools
import hashlib
from collections.abc import Callable, Iterator, Sequence
from typing import Any, Protocol

import msgspec
from msgspec.structs import replace

from egressgate.api import shard, witness
from egressgate.api.erasure import ADD_ERASURE_PROOF
from egressgate.api.gate import SendRecord
from egressgate.api.log import SERVER_TIME_HEADER
from egressgate.api.rosters import ADD_ROSTER
from egressgate.api.usage_evidence import CONFIRM_MODEL_USAGE
from egressgate.errors import (
    FormatError,
    UnavailableError,
)
from egressgate.ledger.abandoned_branches import count_shared_links
from egressgate.ledger.chain import RosterChain, RosterNotes
from egressgate.ledger.roster import MAX_CLOCK_SKEW_SECONDS
from egressgate.node.environment import Environment
from egressgate.signedlog.keyring import Keyring
from egressgate.signedlog.send_journal import SendJournal
from egressgate.tlog.keys import SigningKey, parse_verifier_key
from egressgate.tlog.witness_protocol import parse_add_checkpoint
from egressgate.transport.awaited_servers import AwaitedServers
from egressgate.transport.call_history import CallHistory
from egressgate.transport.content_coding import inflate_body
from egressgate.transport.interfaces import HttpClient, Request, Response
from egressgate.transport.rpc import decode_body
from egressgate.transport.signed import Credentials
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, MAX_SYNC_SECONDS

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
            sha256=request.body_sha256 or hashlib.sha256(body).digest(),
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


class OutboundPaths:
    def __init__(
        self,
        environment: Environment,
        member_id: int,
        keyring: Keyring,
        get_chain: Callable[[], RosterChain],
    ) -> None:
        self.journal = SendJournal(environment.disk, environment.random)
        self._environment = environment
        self._member_id = member_id
        self._keyring = keyring
        self._get_chain = get_chain
        self._history = CallHistory(environment.random)
        self.awaited_servers = AwaitedServers()
        self.relays: Relays | None = None
        self.get_receipted_size: Callable[[int], int] = lambda _: 0  # Its argument is a generation.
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
