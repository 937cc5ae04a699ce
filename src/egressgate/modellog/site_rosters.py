"""Each site's newest roster chain, which decides who may read models and the site's usage records.

It has three sources: the links that the site has sent, which are replicated settings; the site's shard; and
the last merge. A rotated owner key can sign a second branch, so the last two overrule the first.
After a restore of the shard, its branch overrules that of the merge. No shard overrules a known first
enrolment, and any later link needs the rule of `authorization/link_confirmation.py`.
"""

import asyncio
import zlib
from collections.abc import Callable

import msgspec

from egressgate.api.log import Empty
from egressgate.api.rosters import CONFIRMATION_ADVICE, ChainRequest
from egressgate.api.witness import KnownCheckpoints, LogQuery
from egressgate.authorization.admission import SiteAdmission
from egressgate.authorization.link_confirmation import LinkConfirmer
from egressgate.authorization.missed_revocations import MissedRevocations
from egressgate.errors import AuthorizationError, UnavailableError
from egressgate.ledger.abandoned_branches import count_shared_links, find_fork_epoch, list_revoked_readers
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.roster import Roster
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.modellog.mirrored_chains import MirroredChains
from egressgate.modellog.version_reader import VersionReader
from egressgate.signedlog.log import SignedLog
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.note import Note, verify_signatures
from egressgate.transport.fair_share import FairShare
from egressgate.transport.interfaces import Request
from egressgate.transport.timing import ROLLBACK_STRAGGLER_SECONDS, STRAGGLER_SECONDS

# By origin and first epoch. The value is the links of one request, deflated with the link before them as the
# dictionary, because every setting is in memory and links repeat most of their text.
_SETTING_NAME = "site-rosters/1/{}/{}"
_REVOKED_SETTING_NAME = "revoked-readers/1/{}"  # By origin: verifier keys, one on each line.
_OVERRULED_SETTING_NAME = "overruled-roster/1/{}"  # By origin: the digest of a merged link on a lost branch.


class SiteRosters:
    def __init__(self, log: SignedLog[ModelLedger], vendor_key: str, versions: VersionReader) -> None:
        self.admission = SiteAdmission(
            vendor_key, self._require_service, self._authorize_site, self.find_chain, log.environment
        )
        self._log = log
        self._versions = versions
        self._mirrored_chains = MirroredChains(log.environment)
        self._confirmer = LinkConfirmer(log.environment)
        self._missed_revocations = MissedRevocations(log.environment)
        # By origin: the last chain that `vendor confirm-rosters` has sent to this process.
        self._confirmed_chains: dict[str, RosterChain] = {}
        self._start_time_seconds = int(log.environment.get_time_seconds())
        self._share = FairShare()
        self._commit_lock = asyncio.Lock()

    async def add_rosters(self, message: ChainRequest, request: Request) -> Empty:
        """Store the links, which either the site's shard or its witnesses must hold."""
        log = self._log
        log.require_leadership()
        await self._versions.load_cursors()
        chain = self.admission.verify_site_chain(message.expand_notes(self.find_chain))
        origin, notes = chain.enrolment.origin, chain.notes
        # Anyone can replay stored links, so a replay does not use the share of new ones.
        await self._share.wait_for_turn((origin, notes[-1] in self._read_notes(origin)[0]), len(request.body))
        if (mirrored := self._mirrored_chains.find_chain(origin)) and find_fork_epoch(mirrored.notes, notes):
            await asyncio.sleep(STRAGGLER_SECONDS)  # The shard gets the links too, and first asks witnesses.
        await self._overrule_merged_head(chain)
        confirmed_count = await self._count_confirmed_links(chain)
        await self._confirm_roster(chain, confirmed_count, lambda roster: roster == chain.roster)
        async with self._commit_lock:
            await log.confirm_leadership()
            stored_notes, starts = self._read_notes(origin)
            start = len(stored_notes)
            if (fork_epoch := find_fork_epoch(stored_notes, notes)) is not None:
                if fork_epoch >= confirmed_count and self._find_stored_chain(origin) is not None:
                    raise UnavailableError(_describe_fork(chain, fork_epoch))
                # The new branch may list a key that the replaced one has revoked.
                keys = {*chain.roster.auditor_keys, *(replica.key for replica in chain.roster.replicas)}
                value = "\n".join(sorted(keys & self._list_revoked_keys(chain))).encode()
                await log.commit_setting(_REVOKED_SETTING_NAME.format(origin), value)
                while start > fork_epoch:  # A crash leaves a prefix of the other branch.
                    await log.commit_setting(_SETTING_NAME.format(origin, start := starts.pop()), None)
            if start < len(notes):
                await log.commit_setting(_SETTING_NAME.format(origin, start), _encode_links(notes, start))
        return Empty()

    async def confirm_rosters(self, message: ChainRequest, _: Request) -> Empty:
        """Accept the operator's word that no later roster exists, in place of the site's silent witnesses."""
        chain = self.admission.verify_site_chain(message.expand_notes(self._confirmed_chains.get))
        self._confirmed_chains[chain.enrolment.origin] = chain
        return Empty()

    async def read_stored_chain(self, query: LogQuery, _: Request) -> KnownCheckpoints:
        """As on a shard or a witness, the origin's random suffix is the capability to read the chain."""
        self._log.require_leadership()
        is_known = _SETTING_NAME.format(query.origin, 0) in self._log.store.settings
        await self._share.wait_for_turn(client := (query.origin if is_known else "", "read"))
        reply = KnownCheckpoints(roster_notes=self._read_notes(query.origin)[0], checkpoints=[])
        self._share.charge_client(client, reply.count_bytes(), request_count=0)
        return reply

    async def _overrule_merged_head(self, chain: RosterChain) -> None:
        """Record that the site's shard now holds `chain`, if the last merge has read another branch there."""
        usage = self._versions.find_cursor(chain.enrolment.slot or 0)
        head = usage.roster_head if usage and usage.origin == chain.enrolment.origin else None
        if head and 0 < head.epoch < len(chain.notes) and chain.get_link_digest(head.epoch) != head.sha256:
            if self._has_other_enrolment(chain):
                return
            name = _OVERRULED_SETTING_NAME.format(chain.enrolment.origin)
            mirrored = await self._mirrored_chains.check_chain(chain)
            async with self._commit_lock:
                is_recorded = self._log.store.settings.get(name) == head.sha256.encode()
                if mirrored and head.epoch < len(mirrored.notes) and not is_recorded:
                    await self._log.commit_setting(name, head.sha256.encode())

    async def confirm_reader(self, request: ChainRequest, signer: VerifierKey) -> int:
        """Return the slot of the site whose newest known roster lists `signer`."""
        await self._require_service()
        notes = request.expand_notes(self.find_chain)
        slot, chain = self._authorize_site(notes, signer), verify_chain(notes)
        confirmed_count = await self.confirm_branch(chain)
        await self._confirm_roster(chain, confirmed_count, lambda roster: roster.lists_reader(signer))
        for known_chain in self._list_chains(chain.enrolment.origin):
            if find_fork_epoch(known_chain.notes, notes) is None:
                chain.select_longer(known_chain).authorize_reader(signer)
        if signer.encode() in self._list_revoked_keys(chain):
            raise AuthorizationError(f"another branch of the roster chain has revoked {signer.name}")
        is_shard_silent = not self._mirrored_chains.is_answering(chain.enrolment.origin)
        # A log that is older than this process may be from a backup, and so may the shard that has answered.
        versions = self._log.store.state.versions
        may_be_restored = bool(versions) and versions[0].entry.time < self._start_time_seconds
        confirmed = self._confirmed_chains.get(chain.enrolment.origin)
        is_confirmed = confirmed is not None and confirmed.roster.lists_reader(signer)
        fails_closed = (is_shard_silent or may_be_restored) and not is_confirmed
        await self._missed_revocations.check_reader(
            chain, signer, CONFIRMATION_ADVICE, fails_closed=fails_closed
        )
        return slot

    async def confirm_checkpoint(self, chain: RosterChain, confirmed_count: int, note: Note) -> None:
        """Raise unless a confirmed roster's witnesses cosigned `note`. Any other can name its own."""

        def has_quorum(roster: Roster) -> bool:
            return roster.has_witness_quorum(verify_signatures(note, roster.list_witness_keys()))

        await self._confirm_roster(chain, confirmed_count, has_quorum)

    async def _confirm_roster(
        self, chain: RosterChain, confirmed_count: int, is_sufficient: Callable[[Roster], bool]
    ) -> None:
        """Raise unless the last confirmed roster `is_sufficient`. Ask the witnesses only if it is not yet."""
        stored_count = count_shared_links(chain.notes, self._read_notes(chain.enrolment.origin)[0])
        link_count = max(1, confirmed_count, stored_count)
        if not is_sufficient(chain.rosters[link_count - 1]):
            confirmation = await self._confirmer.confirm_links(chain, link_count)
            if not is_sufficient(chain.rosters[confirmation.link_count - 1]):
                raise confirmation.build_error(chain)

    def _find_stored_chain(self, origin: str) -> RosterChain | None:
        """Ignore a chain whose enrolment a rotation of the vendor key has dropped."""
        notes = self._read_notes(origin)[0]
        chain = verify_chain(notes) if notes else None
        return chain if chain and self.admission.is_enrolled(chain.enrolment) else None

    def _list_revoked_keys(self, chain: RosterChain) -> set[str]:
        """Return the readers' keys that the site's stored chain, or a branch that it replaced, revoked."""
        origin = chain.enrolment.origin
        keys = set(self._log.store.settings.get(_REVOKED_SETTING_NAME.format(origin), b"").decode().split())
        if (stored := self._find_stored_chain(origin)) and stored.anchor == chain.anchor:
            keys |= list_revoked_readers(stored)
        return keys

    async def confirm_branch(self, chain: RosterChain) -> int:
        """Like `_count_confirmed_links`, but also raise if the later links contradict the stored ones."""
        confirmed_count = await self._count_confirmed_links(chain)
        # If the shard is silent or restored, only the stored links show a revocation, and a follower may lag.
        is_shard_answering = self._mirrored_chains.is_answering(chain.enrolment.origin)
        await self._log.catch_up_with_leader(
            ROLLBACK_STRAGGLER_SECONDS if is_shard_answering else STRAGGLER_SECONDS
        )
        for known_chain in self._list_chains(chain.enrolment.origin):
            fork_epoch = find_fork_epoch(known_chain.notes, chain.notes)
            if fork_epoch is not None and fork_epoch >= confirmed_count:
                raise AuthorizationError(_describe_fork(chain, fork_epoch))
        return confirmed_count

    async def _count_confirmed_links(self, chain: RosterChain) -> int:
        """Return how many links of `chain` the site's shard or a merge has seen. Raise if it forks there."""
        merged_count = self._count_merged_links(chain)
        if not merged_count and self._has_other_enrolment(chain):
            raise AuthorizationError(f"the model log holds another enrolment of {chain.enrolment.site}")
        mirrored = await self._mirrored_chains.check_chain(chain)
        # The shard of a lost move never learns of the successor, and so keeps confirming its own branch.
        if (stored := self._find_stored_chain(chain.enrolment.origin)) and stored.supersedes_branch(
            mirrored or chain
        ):
            if find_fork_epoch(stored.notes, chain.notes) is not None:
                raise AuthorizationError(f"a successor log of {chain.enrolment.site} has ended this branch")
            mirrored = None
        mirrored_count = min(len(chain.notes), len(mirrored.notes)) if mirrored else 0
        return max(mirrored_count, merged_count if merged_count <= len(chain.notes) else 0)

    def _has_other_enrolment(self, chain: RosterChain) -> bool:
        """A stolen vendor key or first owner key can sign a first link for a shard that lacks the site."""
        stored = self._find_stored_chain(chain.enrolment.origin)
        return stored is not None and stored.rosters[0].enrolment != chain.rosters[0].enrolment

    def verify_site_chain(self, roster_notes: RosterNotes) -> RosterChain:
        """Return the chain of an enrolled site, unless a merge has seen a newer roster of that site."""
        chain = self.admission.verify_site_chain(roster_notes)
        if (merged_count := self._count_merged_links(chain)) > len(chain.notes):
            raise _build_outdated_error(chain, merged_count - 1)
        return chain

    def _count_merged_links(self, chain: RosterChain) -> int:
        """Return the length of the site's chain in the last merge. Raise if `chain` contradicts it."""
        enrolment = chain.enrolment
        if enrolment.slot is None:
            raise AuthorizationError(f"the vendor of this model log did not enrol {enrolment.site}")
        usage = self._versions.find_cursor(enrolment.slot)
        if usage is not None and usage.origin != enrolment.origin:
            raise AuthorizationError(f"slot {enrolment.slot} does not belong to {enrolment.site}")
        if usage is None or (head := usage.roster_head) is None:
            return 0
        if self._log.store.settings.get(_OVERRULED_SETTING_NAME.format(usage.origin)) == head.sha256.encode():
            return 0
        if head.epoch < len(chain.notes) and chain.get_link_digest(head.epoch) != head.sha256:
            raise _build_outdated_error(chain, head.epoch)
        return head.epoch + 1

    async def _require_service(self) -> None:
        self._log.check_serving()
        await self._versions.load_cursors()

    def _authorize_site(self, roster_notes: RosterNotes, signer: VerifierKey) -> int:
        chain = self.verify_site_chain(roster_notes)
        chain.authorize_reader(signer)
        return chain.enrolment.slot or 0

    def find_chain(self, origin: str) -> RosterChain | None:
        return max(self._list_chains(origin), key=lambda chain: len(chain.notes), default=None)

    def _list_chains(self, origin: str) -> list[RosterChain]:
        """Return the shard's last answer, and the stored chain unless it contradicts that."""
        chains = [mirrored] if (mirrored := self._mirrored_chains.find_chain(origin)) else []
        stored = self._find_stored_chain(origin)
        if stored and (mirrored is None or find_fork_epoch(mirrored.notes, stored.notes) is None):
            chains.append(stored)
        return chains

    def _read_notes(self, origin: str) -> tuple[RosterNotes, list[int]]:
        """Return the stored chain, and the first epoch of each of its settings."""
        notes: list[str] = []
        starts = []
        while value := self._log.store.settings.get(_SETTING_NAME.format(origin, len(notes))):
            starts.append(len(notes))
            notes += _decode_links(value, notes[-1] if notes else "")
        return tuple(notes), starts


def _encode_links(notes: RosterNotes, start: int) -> bytes:
    compressor = zlib.compressobj(zdict=notes[start - 1].encode() if start else b"")
    return compressor.compress(msgspec.msgpack.encode(notes[start:])) + compressor.flush()


def _decode_links(value: bytes, previous_note: str) -> RosterNotes:
    data = zlib.decompressobj(zdict=previous_note.encode()).decompress(value)
    return msgspec.msgpack.decode(data, type=RosterNotes)


def _describe_fork(chain: RosterChain, epoch: int) -> str:
    return f"{chain.enrolment.site} has sent another roster {epoch}, and its shard has not confirmed this one"


def _build_outdated_error(chain: RosterChain, epoch: int) -> AuthorizationError:
    return AuthorizationError(f"the roster chain of {chain.enrolment.site} lacks epoch {epoch}")
