"""The logs that a witness knows: their roster chains, their records, and their catch-up."""

import asyncio
import collections
import contextlib
import itertools
from dataclasses import dataclass

from msgspec.structs import replace

from egressgate.api.witness import MAX_BATCHED_LOG_COUNT, KnownCheckpoints
from egressgate.errors import AuthorizationError, EgressGateError, UnavailableError, VerificationError
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.roster import Enrolment
from egressgate.ledger.unverified import parse_unverified_enrolment
from egressgate.node.environment import Environment
from egressgate.tlog.keys import SigningKey
from egressgate.tlog.note import NoteSignature, cosign_text
from egressgate.tlog.witness_protocol import hash_origin
from egressgate.transport.error_body import OverloadedError
from egressgate.transport.timing import LONG_OUTAGE_FAILURE_COUNT, MIN_REPEAT_SECONDS, draw_backoff_seconds
from egressgate.witness import rules
from egressgate.witness.abandoned_rosters import is_replaced_by_quorum
from egressgate.witness.config import WitnessConfig
from egressgate.witness.peers import PeerClient
from egressgate.witness.store import ChainRecord, LogRecord, WitnessStore

MAX_QUEUED_CATCH_UPS = 2**14
CATCH_UP_SECONDS = 0.0003  # About the CPU time of one, with its share of a batch of queries.
MAX_NOTES_PER_REPLY = 2


@dataclass(slots=True)
class Site:
    chain: RosterChain
    # A reply about any log of this site first waits until the store is durable up to this number.
    sequence_number: int = 0


class LogRegistry:
    """Memory runs ahead of the disk: read a value, then await `wait_until_durable`, then send the value."""

    def __init__(self, config: WitnessConfig, key: SigningKey, environment: Environment) -> None:
        self._config = config
        self._key = key
        self._environment = environment
        self._catch_ups: dict[str, asyncio.Task[EgressGateError | None]] = {}
        self._peers = PeerClient(environment.http, environment.random)
        self.store = WitnessStore(environment)
        self.sites: dict[str, Site] = {}  # By the origin of each generation.
        self.origins_by_hash: dict[str, str] = {}
        self.records: dict[str, LogRecord] = {}

    @property
    def has_peers(self) -> bool:
        return bool(self._config.peer_urls)

    async def load_state(self) -> None:
        for record in await self.store.load_records():
            if isinstance(record, ChainRecord):
                self._index_site(Site(verify_chain(record.roster_notes)))
            else:
                self.records[record.origin] = replace(record, format=2)

    def get_record(self, origin: str) -> LogRecord:
        return self.records.get(origin) or LogRecord(origin=origin)

    def is_caught_up(self, origin: str) -> bool:
        return origin in self.sites and self.get_record(origin).marker_id == self.store.marker_id

    def put_record(self, record: LogRecord) -> None:
        previous = self.get_record(record.origin)
        if record != previous:
            self.records[record.origin] = record
            sequence_number = self.store.put_record(record)
            # `witnessed` only helps peers to catch up, so no reply waits for it.
            if replace(record, witnessed=previous.witnessed) != previous:
                self.sites[record.origin].sequence_number = sequence_number

    async def wait_until_durable(self, origin: str) -> None:
        await self.store.wait_until_durable(self.sites[origin].sequence_number)

    def create_cosignature(self, text: bytes) -> NoteSignature:
        # C2SP tlog-witness forbids a timestamp of 0.
        return cosign_text(text, self._key, max(1, int(self._environment.get_time_seconds())))

    def count_stored_bytes(self, origin: str) -> int:
        record = self.get_record(origin)
        notes = (*self.sites[origin].chain.notes, record.cosigned or "", record.witnessed or "")
        return sum(map(len, notes)) + sum(len(each.accepted) + len(each.refused) for each in record.conflicts)

    def verify_admitted_chain(self, roster_notes: RosterNotes) -> RosterChain:
        if roster_notes:  # Anyone can sign a long chain, so admission precedes verification.
            self._check_admission(parse_unverified_enrolment(roster_notes[0]))
        return verify_chain(roster_notes)

    async def find_abandoned_chain(self, roster_notes: RosterNotes) -> RosterChain | None:
        """Return the stored chain if it diverges from `roster_notes`, and a witness quorum holds those."""
        chain = self.verify_admitted_chain(roster_notes)
        if (site := self.sites.get(chain.enrolment.origin)) is None:
            return None
        own_chain, peer_urls = site.chain, self._config.peer_urls
        is_replaced = await is_replaced_by_quorum(own_chain, chain, peer_urls, self._key, self._environment)
        return own_chain if is_replaced else None

    def add_chain(self, roster_notes: RosterNotes, abandoned_chain: RosterChain | None = None) -> RosterChain:
        """Keep the longer of `roster_notes` and the stored chain, unless that is abandoned or superseded."""
        chain = self.verify_admitted_chain(roster_notes)
        enrolment = chain.enrolment
        site = self.sites.get(enrolment.origin)
        if any(self.sites.get(roster.origin, site) is not site for roster in chain.rosters):
            raise VerificationError("roster", f"an origin of site {enrolment.site} belongs to another site")
        if site is None:
            site = Site(chain)
        elif (
            site.chain is not abandoned_chain
            and not chain.supersedes_branch(site.chain)
            and site.chain.select_longer(chain).notes == site.chain.notes
        ):
            return site.chain
        site.chain = chain
        site.sequence_number = self.store.put_record(
            ChainRecord(origin=enrolment.origin, roster_notes=chain.notes)
        )
        self._index_site(site)
        return chain

    async def fetch_other_copies(
        self, origin: str, chain: RosterChain, *, asks_peers: bool = True
    ) -> dict[str, KnownCheckpoints]:
        """Return by URL what the peers, the stored chain's shard and that of `chain` know of `origin`."""
        mirror = chain.enrolment.mirror
        shard_urls = (*self._get_shard_urls(chain.enrolment.origin), *(mirror.urls if mirror else ()))
        peer_urls = self._config.peer_urls if asks_peers else ()
        return await self._peers.fetch_known_checkpoints(
            origin, peer_urls, tuple(dict.fromkeys(shard_urls)), includes_silent=True
        )

    async def wait_until_caught_up(self, origin: str) -> None:
        """Catch up on `origin` once per marker. Afterwards it is in `sites`, unless no peer knows it."""
        if self.is_caught_up(origin):
            return
        if origin not in self._catch_ups:
            delay_seconds = len(self._catch_ups) * CATCH_UP_SECONDS
            is_overloaded = delay_seconds > MIN_REPEAT_SECONDS  # The client would send a copy.
            # Anyone can name an unknown origin, so only a known log joins a long queue.
            if not is_overloaded or (origin in self.sites and len(self._catch_ups) < MAX_QUEUED_CATCH_UPS):
                self._catch_ups[origin] = asyncio.create_task(self._run_catch_up(origin))
            if is_overloaded:
                raise OverloadedError(
                    f"the witness is catching up on {len(self._catch_ups)} logs", delay_seconds
                )
        # Requests share one task, which outlives a request that times out.
        if error := await asyncio.shield(self._catch_ups[origin]):
            raise UnavailableError(str(error))
        if origin in self.sites and not self.is_caught_up(origin):
            raise UnavailableError("the log was added after the witness had queried its peers")

    async def catch_up_idle_logs(self) -> None:
        """Spare requests their catch-ups. Nothing waits for these, so each needs every server's reply.

        Until then, each pass shows which servers are silent, so that no request has to wait for those.
        """
        for failure_count in range(1, LONG_OUTAGE_FAILURE_COUNT):
            origins_by_shard = collections.defaultdict(list)
            for origin in self.list_unverified_origins():
                origins_by_shard[self._get_shard_urls(origin)].append(origin)
            if not origins_by_shard:
                return
            for origins in origins_by_shard.values():
                await self._catch_up_in_batches(origins)
            await asyncio.sleep(draw_backoff_seconds(failure_count, self._environment.random))

    def list_unverified_origins(self) -> list[str]:
        """Return those of the newest generations only."""
        return [
            origin
            for origin, site in self.sites.items()
            if origin == site.chain.roster.origin and not self.is_caught_up(origin)
        ]

    def cancel_catch_ups(self) -> None:
        for task in self._catch_ups.values():
            task.cancel()

    def _check_admission(self, enrolment: Enrolment) -> None:
        config, revocations = self._config, self._environment.get_revocations()
        is_enrolled = any(revocations.is_enrolled(enrolment, key) for key in config.vendor_keys)
        if not is_enrolled and enrolment.owner_key not in config.owner_keys:
            raise AuthorizationError(f"neither vendor_keys nor owner_keys admit site {enrolment.site}")

    def _index_site(self, site: Site) -> None:
        for roster in site.chain.rosters:
            self.sites[roster.origin] = site
            self.origins_by_hash[hash_origin(roster.origin)] = roster.origin

    async def _catch_up_in_batches(self, origins: list[str]) -> None:
        """The first batch has one log, so a pass is cheap while a server is down. A failed batch ends it."""

        async def try_catch_up(origin: str) -> bool:
            with contextlib.suppress(EgressGateError):  # A request for the log reports the error.
                await self._catch_up_log(origin, needs_every_reply=True)
                return True
            return False

        pending_origins, batch_size = itertools.filterfalse(self.is_caught_up, origins), 1
        while any(await asyncio.gather(*map(try_catch_up, itertools.islice(pending_origins, batch_size)))):
            batch_size = MAX_BATCHED_LOG_COUNT

    async def _run_catch_up(self, origin: str) -> EgressGateError | None:
        try:
            await self._catch_up_log(origin)
        except EgressGateError as error:
            return error
        finally:
            del self._catch_ups[origin]
        return None

    async def _catch_up_log(self, origin: str, *, needs_every_reply: bool = False) -> None:
        # 1. Ask the peers and the shard. A longer chain may name a shard that was not asked yet.
        shard_urls = self._get_shard_urls(origin)
        replies = await self._fetch_and_add_chains(
            origin, self._config.peer_urls, shard_urls, needs_every_reply
        )
        if (current_shard_urls := self._get_shard_urls(origin)) != shard_urls:
            replies |= await self._fetch_and_add_chains(origin, (), current_shard_urls, needs_every_reply)
        if origin not in self.sites:
            return
        if needs_every_reply and not replies.keys() >= {*self._config.peer_urls, *current_shard_urls}:
            raise UnavailableError("a peer or a shard replica did not reply")

        # 2. Find the largest checkpoint that reached a quorum. No single peer is trusted.
        notes = [note for reply in replies.values() for note in reply.checkpoints[:MAX_NOTES_PER_REPLY]]
        record = rules.merge_peer_notes(self.get_record(origin), notes, self.sites[origin].chain)

        # 3. Adopt it. The witness never moves to a smaller tree.
        record = rules.adopt_witnessed(record, self.create_cosignature)
        self.put_record(replace(record, marker_id=self.store.marker_id))

    def _get_shard_urls(self, origin: str) -> tuple[str, ...]:
        mirror = self.sites[origin].chain.enrolment.mirror if origin in self.sites else None
        return mirror.urls if mirror else ()

    async def _fetch_and_add_chains(
        self, origin: str, peer_urls: tuple[str, ...], shard_urls: tuple[str, ...], includes_silent: bool
    ) -> dict[str, KnownCheckpoints]:
        replies = await self._peers.fetch_known_checkpoints(
            origin, peer_urls, shard_urls, includes_silent=includes_silent
        )
        known_notes = self.sites[origin].chain.notes if origin in self.sites else ()
        cosigned = self.get_record(origin).cosigned
        own_reply = KnownCheckpoints(
            roster_notes=known_notes, checkpoints=[cosigned.encode()] if cosigned else []
        )
        peer_replies = [replies[url] for url in peer_urls if url in replies]
        # A shard holds only witnessed rosters of a site, so its chain precedes those of the peers.
        for url in sorted(replies, key=lambda url: url not in shard_urls):
            reply = replies[url]
            if reply.roster_notes != known_notes:
                with contextlib.suppress(EgressGateError):
                    chain = self.verify_admitted_chain(reply.roster_notes)
                    if url in shard_urls and chain.enrolment.is_model_log:
                        continue
                    # A successor's entries have another origin, so no checkpoint here can overtake them.
                    is_successor = chain.roster.origin != origin
                    if (
                        url in shard_urls
                        or is_successor
                        or not rules.has_unwitnessed_roster(reply, own_reply, peer_replies)
                    ):
                        self.add_chain(reply.roster_notes)
        return replies
