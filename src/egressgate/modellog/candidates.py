"""The decision about the newest candidate, and its rollout, in one replicated setting outside the tree.

A restore can return the setting to any earlier value. A lost decision leaves the candidate undecided, and
the mirror has the revert of an acknowledged rejection. So only a former rollout could give a site the wrong
version, and a rollout ends with the first election that can have lost a later one.
"""

import msgspec

from egressgate.api.candidates import CHANGE_CANDIDATE, READ_ROLLOUT, CandidateChange, Rollout
from egressgate.api.log import Empty
from egressgate.api.vendor import OPERATOR_ROLES
from egressgate.errors import ConflictError, InputError, UpgradeNeededError
from egressgate.lineage.candidates import VersionRole, VersionState, check_next_role
from egressgate.lineage.manifest import Manifest
from egressgate.lineage.model_ledger import LoggedVersion, ModelLedger
from egressgate.signedlog.log import SignedLog
from egressgate.transport.interfaces import Request
from egressgate.transport.router import Router
from egressgate.transport.timing import STRAGGLER_SECONDS

CANDIDATES_FEATURE = "candidates"  # A replica without it cannot decode a version that has a role.
_SETTING = "candidate/1"


class _Decision(msgspec.Struct, frozen=True):
    manifest_sha256: str
    state: VersionState = "candidate"
    slots: frozenset[int] = frozenset()


class CandidateRegistry:
    def __init__(self, log: SignedLog[ModelLedger]) -> None:
        self._log = log

    def add_routes(self, router: Router) -> None:
        router.add_endpoint(CHANGE_CANDIDATE, self._change_candidate, OPERATOR_ROLES)
        router.add_endpoint(READ_ROLLOUT, self._read_rollout, OPERATOR_ROLES)

    def get_state(self, version: LoggedVersion) -> VersionState:
        """Both decisions are final, so only "candidate" can be outdated on a follower."""
        if version.role != "candidate":
            return "stable"
        if later_versions := self._log.store.state.versions[version.entry.version :]:
            return "rejected" if later_versions[0].role == "rejection" else "stable"
        return self._get_decision(version).state

    def get_undecided_time(self) -> int:
        """Return the time of the entry for whose decision new versions wait, or 0."""
        versions = self._log.store.state.versions
        return versions[-1].entry.time if versions and self.get_state(versions[-1]) != "stable" else 0

    def check_next_version(self, manifest: Manifest, role: VersionRole | None) -> None:
        versions = self._log.store.state.versions
        check_next_role(role, len(versions), self.get_state(versions[-1]) if versions else "stable")
        expected = {"candidate": ("merge", len(versions)), "rejection": ("revert", len(versions) - 1)}
        if role is not None and (manifest.kind, manifest.parent_version) != expected[role]:
            raise InputError(f"a {role} must have the kind and parent {expected[role]}")

    async def require_stable(self, version: LoggedVersion) -> None:
        """For a pull that has not asked for the version's state, like each of release 0.6.0."""
        if self.get_state(version) == "candidate":
            await self._log.catch_up_with_leader(STRAGGLER_SECONDS)
        if (state := self.get_state(version)) != "stable":
            number = version.entry.version
            description = "an undecided candidate" if state == "candidate" else "rejected"
            raise UpgradeNeededError(
                f"upgrade needed: version {number} is {description}; pull the stable version with "
                f"--version {number - 1}, or upgrade to egressgate 0.7.0, which selects it"
            )

    async def advise_site(self, version: LoggedVersion, slot: int) -> tuple[VersionState, bool]:
        """Return the state of `version`, and whether the site at `slot` should run it and not its parent."""
        if self.get_state(version) == "candidate":
            await self._confirm_state()
            if slot in self._get_rollout(version):
                return "candidate", True
        return (state := self.get_state(version)), state == "stable"

    async def _change_candidate(self, change: CandidateChange, _: Request) -> Empty:
        await self._confirm_state()
        versions = self._log.store.state.versions
        version = next(
            (each for each in versions if each.entry.manifest_sha256 == change.manifest_sha256), None
        )
        if version is None or version.index >= self._log.store.head.witnessed_size:
            raise ConflictError(f"no witnessed version has the manifest {change.manifest_sha256}")
        number, state = version.entry.version, self.get_state(version)
        if version.role != "candidate":
            raise ConflictError(f"version {number} was not logged as a candidate")
        if state not in ("candidate", change.state):
            advice = f"; to undo it, run `egressgate model revert {number - 1}`" * (
                change.state == "rejected"
            )
            raise ConflictError(f"version {number} is {'promoted' if state == 'stable' else state}{advice}")
        if number == len(versions):
            # The record names the value that was just checked, so one of two concurrent changes is retried.
            slots = frozenset(change.slots if change.state == "candidate" else ())
            decision = _Decision(change.manifest_sha256, change.state, slots)
            await self._log.commit_setting(_SETTING, msgspec.msgpack.encode(decision))
        return Empty()

    async def _read_rollout(self, _message: Empty, _: Request) -> Rollout:
        await self._confirm_state()
        versions = self._log.store.state.versions
        return Rollout(slots=tuple(sorted(self._get_rollout(versions[-1]))) if versions else ())

    async def _confirm_state(self) -> None:
        await self._log.confirm_leadership()
        self._log.require_complete_log()

    def _get_rollout(self, version: LoggedVersion) -> frozenset[int]:
        """A reboot of most replicas ends it too, because restored disk snapshots leave the same state."""
        slots = self._get_decision(version).slots if self.get_state(version) == "candidate" else frozenset()
        return frozenset() if slots and self._log.has_weak_election_since_setting(_SETTING) else slots

    def _get_decision(self, version: LoggedVersion) -> _Decision:
        undecided = _Decision(version.entry.manifest_sha256)
        value = self._log.store.settings.get(_SETTING)
        decision = msgspec.msgpack.decode(value, type=_Decision) if value else undecided
        return decision if decision.manifest_sha256 == undecided.manifest_sha256 else undecided
