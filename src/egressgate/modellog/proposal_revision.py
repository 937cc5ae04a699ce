"""Detects the loss of service proposals, by a revision that the mirror holds too."""

import asyncio

import msgspec
from msgspec.structs import replace

from egressgate.errors import UnavailableError
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.modellog.mirror import ModelMirror
from egressgate.node.backoff import Backoff
from egressgate.signedlog.log import SignedLog
from egressgate.signedlog.mirror_link import MirrorLink

_REVISION_SETTING = "service-proposal-revision/1"


class _RevisionState(msgspec.Struct, frozen=True):
    revision: int = 0  # Increases with each change of a proposal.
    lost_revision: int = (
        0  # The mirror's revision when it was found ahead. 0 once the operator has recovered.
    )


class RevisionTracker:
    def __init__(self, log: SignedLog[ModelLedger], mirror: ModelMirror, page_prefix: str) -> None:
        self._log = log
        self._mirror = mirror
        self._page_prefix = page_prefix  # Of the names of the settings that hold proposals.
        self._lock = asyncio.Lock()
        # A link lives for one term of leadership, so it identifies the term.
        self._checked_link: MirrorLink | None = None
        self._last_commit: tuple[MirrorLink, int] | None = None  # With the log's size.

    async def compare_forever(self) -> None:
        """This also refills a shard that has lost the revision."""
        backoff = Backoff(self._log.environment.random)
        while True:
            if await backoff.run_attempt(self._compare_with_mirror):
                await self._log.wait_until_recheck(lambda: False)

    async def require_complete_proposals(self) -> None:
        """Only an election without a verified majority can lose a setting, so no other needs the mirror."""
        if self._mirror.has_mirror and (link := self._log.get_mirror()) is not self._checked_link:
            if self._log.has_weak_election_since_setting(_REVISION_SETTING):
                await self._compare_with_mirror()
            self._checked_link = link
        if self._read_state().lost_revision:
            raise UnavailableError(
                "the model log has lost service proposals; the vendor must run `egressgate model recover`"
            )

    async def commit_page(self, name: str, value: bytes) -> None:
        """Return once the mirror holds a revision that no state without this page has."""
        await self._log.commit_setting(name, value)
        await self._compare_with_mirror(is_changed=True)

    async def confirm_recovery(self, lost_revision: int) -> int:
        """End the loss of `lost_revision`, but no later one. Return the revision that is still lost, or 0."""
        await self._compare_with_mirror()
        async with self._lock:
            if (state := self._read_state()).lost_revision == lost_revision != 0:
                await self._commit_state(replace(state, lost_revision=0))
        return self._read_state().lost_revision

    async def _compare_with_mirror(self, *, is_changed: bool = False) -> None:
        if not self._mirror.has_mirror:
            return
        link = self._log.get_mirror()
        mirror_revision = await self._mirror.raise_proposal_revision(self._read_state().revision)
        async with self._lock:
            await self._log.confirm_leadership()  # A later leader may have raised the mirror's revision.
            state = stored_state = self._read_state()
            # Version 0.4.0 stored pages without a revision.
            is_changed |= not state.revision and any(
                name.startswith(self._page_prefix) for name in self._log.store.settings
            )
            if mirror_revision > state.revision:
                state = _RevisionState(mirror_revision, lost_revision=mirror_revision)
            if is_changed:
                # The time keeps a restored log from using the revision of an unconfirmed change again.
                time_seconds = int(self._log.environment.get_time_seconds())
                state = replace(state, revision=max(state.revision + 1, time_seconds))
            # An unchanged record ends the search for a weak election, which then reads no old version.
            if state != stored_state or self._last_commit != (link, self._log.store.state.size):
                await self._commit_state(state)
            self._checked_link, self._last_commit = link, (link, self._log.store.state.size)
        if is_changed:
            await self._mirror.raise_proposal_revision(state.revision)

    def _read_state(self) -> _RevisionState:
        value = self._log.store.settings.get(_REVISION_SETTING)
        return msgspec.msgpack.decode(value, type=_RevisionState) if value else _RevisionState()

    async def _commit_state(self, state: _RevisionState) -> None:
        await self._log.commit_setting(_REVISION_SETTING, msgspec.msgpack.encode(state))
