"""Decides which keys of a site may deliver to its mirror or read it, from a majority's roster chain."""

from typing import NamedTuple

from egressgate.api import shard
from egressgate.authorization.admission import SiteAdmission
from egressgate.authorization.link_confirmation import get_confirmation_advice
from egressgate.authorization.missed_revocations import MissedRevocations
from egressgate.errors import (
    AuthorizationError,
)
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.roster import CLOCK_TOLERANCE_SECONDS, Roster
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.shard.link_rule import LinkRule, select_authority
from egressgate.shard.log_kinds import (
    MirroredLedger,
    authorize_reader,
)
from egressgate.shard.removed_sites import find_site_removal
from egressgate.shard.replica import ShardReplica
from egressgate.shard.retention import RetentionClock
from egressgate.shard.snapshot import (
    ERASURE_KEY_PREFIX,
    MirrorState,
    Snapshot,
)
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.note import parse_note


class AuthorizedRead(NamedTuple):
    snapshot: Snapshot
    mirror: MirrorState[MirroredLedger] | None
    request_chain: RosterChain
    later_roster_notes: RosterNotes
    is_replica: bool


class SiteAccess:
    def __init__(self, replica: ShardReplica, retention: RetentionClock) -> None:
        self._replica = replica
        self._retention = retention
        self._store = replica.store
        self.admission = SiteAdmission(
            replica.settings.vendor_key,
            self._require_loaded,
            self.authorize_site,
            self.find_chain,
            replica.environment,
        )
        self.links = LinkRule(replica)
        self._missed_revocations = MissedRevocations(replica.environment)
        self._start_time_seconds = replica.get_time_seconds()
        self._loaded_keys: set[str] = set()  # Of the sites that were on the disk at the start.

    async def admit_stored_signers(self) -> None:
        """Otherwise each gate's first delivery after a start would get 415, and be sent again undeflated."""
        log = self._replica.log
        await log.changes.wait_until(lambda: log.is_loaded)
        for snapshot in self._store.list_changed_snapshots(0):
            if snapshot.chain is not None:
                self.admission.add_signers(snapshot.chain.roster.list_replica_keys(), snapshot.key)
                self._loaded_keys.add(snapshot.key)

    async def confirm_former_chain(self, request: shard.MirrorRequest, signer: VerifierKey) -> RosterChain:
        """Return the chain that admits `signer` as a reader, also if its site has left this shard."""
        notes = request.expand_notes(self.find_chain)
        snapshot, chain = await self.confirm_site(notes, None, accepts_former_site=True)
        authorize_reader(chain, signer)
        await self.links.confirm_signer(chain, snapshot, signer)
        return chain

    async def authorize_read(
        self,
        request: shard.MirrorRequest,
        signer: VerifierKey,
        *,
        accepts_former_site: bool = False,
        accepts_read_grant: bool = False,
        confirms_signer: bool = True,
        reads_payloads: bool = False,
    ) -> AuthorizedRead:
        """Return the requested log as a majority holds it, if that state's roster admits `signer`."""
        request_chain = verify_chain(request.expand_notes(self.find_chain))
        if reads_payloads:  # This replica may have missed an erasure that no entry holds.
            await self._replica.confirm_state(ERASURE_KEY_PREFIX + request_chain.enrolment.origin)
        snapshot, chain = await self.confirm_site(
            request_chain.notes, None, accepts_former_site, accepts_read_grant
        )
        authority = select_authority(chain, snapshot, signer)
        if not (is_replica := signer in authority.roster.list_replica_keys()):
            self.select_chain(chain.notes, snapshot)  # Only a recovery needs a former shard's copy.
        authorize_reader(authority, signer)
        if confirms_signer:
            await self.links.confirm_signer(authority, snapshot, signer, is_refill=accepts_former_site)
        mirror = snapshot.find_mirror(chain.enrolment.format_origin(request.generation))
        if reads_payloads and snapshot.mirrors:
            # A gate reads the rosters with an empty page, and must not overlook a branch that it cannot read.
            size = mirror.ledger.size if mirror else 0
            is_probe = is_replica and isinstance(request, shard.MirrorReadRequest) and request.start >= size
            fails_closed = not is_probe and self._may_lack_revocation(snapshot, signer)
            await self._missed_revocations.check_reader(
                authority,
                signer,
                get_confirmation_advice(chain),
                fails_closed=fails_closed,
                # A gate's refill must not depend on the operator while its own witnesses run.
                needs_answer=fails_closed and not is_replica and self._predates_loss(snapshot),
                recovery_chain=chain if is_replica else None,
                repeats_check=not is_replica,  # A recovery may need a replica key of the superseded branch.
            )
            await self._retention.advance_sites([snapshot.key])
        later_notes = chain.notes[len(request_chain.notes) :] if request.roster_base else ()
        return AuthorizedRead(snapshot, mirror, request_chain, later_notes, is_replica)

    def _may_lack_revocation(self, snapshot: Snapshot, signer: VerifierKey) -> bool:
        """Return whether the site's mirror may be from a backup, and nobody has confirmed it since the start.

        A checkpoint covers every roster that precedes its cosignatures. The operator confirms a recovery that
        has lost the witnesses.
        """
        if self.links.confirmed_chains.is_unrevoked(snapshot.key, signer):
            return False
        if _is_witnessed_after(snapshot, start_time := self._start_time_seconds):
            return False
        # An emptied replica may have copied the mirror from a restored one.
        return snapshot.key in self._loaded_keys or self._read_first_time(snapshot) < start_time

    def _predates_loss(self, snapshot: Snapshot) -> bool:
        """Return whether a restore or a majority's reboot may have shortened the mirror of an open site.

        A closed or removed site gets no later checkpoint, which would end a refusal.
        """
        loss_time, ledger = self._replica.loss_record.time_seconds, snapshot.mirrors[-1].ledger
        return (
            loss_time is not None
            and isinstance(ledger, SiteLedger)
            and not (ledger.is_closed or find_site_removal(self._replica, snapshot.key))
            and not _is_witnessed_after(snapshot, loss_time)
            and self._read_first_time(snapshot) <= loss_time
        )

    def _read_first_time(self, snapshot: Snapshot) -> int:
        segments = self._store.segments
        return segments.read_segment(next(segments.iterate_segments(snapshot.mirrors[0], 0))).time

    def find_chain(self, key: str) -> RosterChain | None:
        self._replica.require_service(key)
        return self.links.find_named_chain(self._store.get_snapshot(key))

    async def confirm_site(
        self,
        roster_notes: RosterNotes,
        record: bytes | None,
        accepts_former_site: bool = False,
        accepts_read_grant: bool = False,
    ) -> tuple[Snapshot, RosterChain]:
        key = verify_chain(roster_notes).enrolment.origin
        snapshot = await self._replica.confirm_state(key, record)
        return snapshot, self.select_chain(roster_notes, snapshot, accepts_former_site, accepts_read_grant)

    async def _require_loaded(self) -> None:
        self._replica.log.require_loaded()

    def authorize_site(self, roster_notes: RosterNotes, signer: VerifierKey) -> str:
        """Refuse an unlisted `signer` from local state, before it causes traffic between the replicas."""
        key = verify_chain(roster_notes).enrolment.origin
        snapshot = self._store.get_snapshot(key)
        chain = self.select_chain(roster_notes, snapshot, accepts_former_site=True, accepts_read_grant=True)
        authorize_reader(select_authority(chain, snapshot, signer), signer)
        return key

    def select_chain(
        self,
        roster_notes: RosterNotes,
        snapshot: Snapshot,
        accepts_former_site: bool = False,
        accepts_read_grant: bool = False,
    ) -> RosterChain:
        settings = self._replica.settings
        chain = verify_chain(roster_notes)
        if not self._replica.environment.get_revocations().is_enrolled(chain.enrolment, settings.vendor_key):
            raise AuthorizationError(f"the vendor of {settings.shard} did not enrol {chain.enrolment.site}")
        if snapshot.chain is not None and not chain.supersedes_branch(snapshot.chain):
            if accepts_read_grant and chain.may_read_branch(snapshot.chain):
                return chain
            chain = chain.select_longer(snapshot.chain)
        if accepts_former_site and snapshot.chain is not None:
            return chain  # Also before a move here: the first pages of links name only other shards.
        # A site is served until this shard has stored its move, so that a later replica key can deliver it.
        mirrors = [chain.enrolment.mirror, (snapshot.chain or chain).enrolment.mirror]
        if accepts_former_site:
            mirrors += chain.list_mirrors()
        if not any(mirror and mirror.shard == settings.shard for mirror in mirrors):
            raise AuthorizationError(f"{chain.enrolment.site} is not enrolled on {settings.shard}")
        return chain


def _is_witnessed_after(snapshot: Snapshot, time_seconds: int) -> bool:
    mirror = snapshot.mirrors[-1]
    roster: Roster = mirror.ledger.chain.roster
    witnessed_time = roster.find_reached_time(roster.read_cosignatures(parse_note(mirror.checkpoint)))
    return witnessed_time > time_seconds + CLOCK_TOLERANCE_SECONDS
