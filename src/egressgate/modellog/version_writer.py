"""Receives a version's files from the operator, validates the version, and logs it."""

import contextlib
from collections.abc import Sequence

from egressgate.api import vendor
from egressgate.api.log import Acknowledgement, Empty
from egressgate.api.payloads import MissingChunks
from egressgate.api.usage_evidence import UsageEvidence
from egressgate.errors import ConflictError, NotFoundError, UnavailableError, VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.payload_file import PayloadFile
from egressgate.ledger.site_removal import find_removal
from egressgate.lineage.candidates import VersionRole
from egressgate.lineage.manifest import Manifest, decode_manifest
from egressgate.lineage.model_ledger import ModelLedger, build_version_leaf, verify_usage
from egressgate.lineage.model_metadata import verify_state_digest
from egressgate.lineage.usage_file import encode_usage
from egressgate.lineage.version_payload import (
    FileVersion,
    FleetUsage,
    StoredVersion,
    combine_state_digests,
    decode_version_payload,
)
from egressgate.modellog.candidates import CANDIDATES_FEATURE, CandidateRegistry
from egressgate.modellog.mirror import ModelMirror
from egressgate.modellog.usage_evidence import require_evidence
from egressgate.modellog.version_reader import VersionReader
from egressgate.modellog.withdrawals import WithdrawalRegistry
from egressgate.node.payload_store import NoSpaceError
from egressgate.node.waiting import open_task_scope
from egressgate.signedlog.log import SignedLog, refuse_invalid_entry
from egressgate.transport.concurrency import MIN_BYTES_PER_TRANSFER
from egressgate.transport.interfaces import Request
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


class VersionWriter:
    def __init__(
        self,
        log: SignedLog[ModelLedger],
        mirror: ModelMirror,
        reader: VersionReader,
        withdrawals: WithdrawalRegistry,
        candidates: CandidateRegistry,
    ) -> None:
        self._candidates = candidates
        self._log = log
        self._mirror = mirror
        self._reader = reader
        self._withdrawals = withdrawals
        self._run_in_worker = log.environment.run_in_worker

    async def write_chunks(self, request: vendor.VersionChunks, _: Request) -> MissingChunks:
        self._log.require_leadership()
        try:
            with refuse_invalid_entry():
                indexes = await self._log.payloads.write_chunks(request.file, request.start, request.data)
        except NoSpaceError:
            await self._log.require_space(request.file.size_bytes)
            raise
        except OSError as error:
            raise UnavailableError(f"the leader cannot store a file of the version: {error}") from error
        self._log.record_upload(request.file, request.file.size_bytes, is_complete=not indexes)
        return MissingChunks(indexes=indexes)

    async def read_progress(self, _message: Empty, _: Request) -> vendor.CopyProgress:
        log = self._log
        log.require_leadership()
        sent_count = log.peer_files.served_range_count + self._mirror.sent_range_count
        return vendor.CopyProgress(
            range_count=sent_count + log.payloads.written_range_count, log_size=log.store.state.size
        )

    async def submit_version(self, request: vendor.VersionSubmission, _: Request) -> Acknowledgement:
        log = self._log
        await log.confirm_leadership()
        with refuse_invalid_entry():
            stored = await self._run_in_worker(lambda: decode_version_payload(request.payload))
            manifest = decode_manifest(stored.manifest)
        if stored.role:
            await log.features.require_feature(CANDIDATES_FEATURE)
        files = stored.payload_files if isinstance(stored, FileVersion) else ()
        with log.payloads.hold_files(files):
            # 1. The version is valid, and a majority and the mirror have its files, so a full disk cannot
            #    keep it from the witnesses. A crash leaves files that no entry names.
            usage = await self._verify_version(stored, manifest, request.evidence)
            if usage is not None and files:
                size_bytes = sum(file.size_bytes for file in files)
                await log.require_space(size_bytes, is_on_leader=True)
                with log.track_upload(size_bytes), open_task_scope() as spawn:
                    if size_bytes >= MIN_BYTES_PER_TRANSFER:
                        spawn(self._start_replication(files))
                    await self._mirror.stage_files(files)
                await log.replicate_files(files, CALL_TIMEOUT_SECONDS)
            # 2. Its leaf is committed. After a crash, the next leader continues with step 3.
            index = await self._commit_version(request.payload, manifest, stored.role or None, usage)
        # 3. The mirror stores the leaf, and the witnesses cosign.
        return await log.acknowledge_leaf(index)

    async def _start_replication(self, files: Sequence[PayloadFile]) -> None:
        """The copies outlast this call, and the next `replicate_files` reports any failure."""
        with contextlib.suppress(UnavailableError):
            await self._log.replicate_files(files, CALL_TIMEOUT_SECONDS)

    async def _verify_version(
        self, stored: StoredVersion, manifest: Manifest, evidence: UsageEvidence | None
    ) -> FleetUsage | None:
        """Check what the ledger does not read. Return None unless `stored` is the next version."""
        cursors = await self._reader.load_cursors()
        if manifest.version != len(self._log.store.state.versions) + 1:
            return None
        with refuse_invalid_entry():
            if isinstance(stored, FileVersion):
                if not all(map(self._log.payloads.has_file, stored.payload_files)):
                    raise NotFoundError(f"the leader lacks a file of version {manifest.version}; upload it")
                header = await self._reader.read_header(stored.model_file)
                verify_state_digest(
                    header, combine_state_digests([file.sha256 for file in stored.state_files])
                )
            usage = await self._reader.read_usage(stored)
            tree = await self._run_in_worker(lambda: verify_usage(manifest, usage, cursors))
            if isinstance(stored, FileVersion):
                digest = await self._run_in_worker(lambda: compute_digest(encode_usage(usage, tree)))
                if digest != stored.usage_file.sha256:
                    raise VerificationError("usage-root", "the usage file is not the encoding of its records")
            if usage.release_count != stored.release_count:
                raise VerificationError("usage-range", "release_count is not the sum over the sites")
        await require_evidence(self._log, self._mirror, usage.sites, cursors, evidence)
        return usage

    async def _commit_version(
        self, payload: bytes, manifest: Manifest, role: VersionRole | None, usage: FleetUsage | None
    ) -> int:
        async with contextlib.AsyncExitStack() as locks, self._mirror.open_draft() as draft:
            if (earlier := draft.state.find_label(manifest.label)) is not None:
                return earlier.index
            if manifest.version != (next_version := len(draft.state.versions) + 1):
                raise ConflictError(f"the next version is {next_version}, not {manifest.version}")
            if usage is None:
                raise UnavailableError(f"version {next_version - 1} was added during the request")
            self._candidates.check_next_version(manifest, role)
            for site in usage.sites:
                if site.release_count and find_removal(draft.state.chain, site.origin):
                    raise ConflictError(f"this merge uses releases of {site.site}, which has been removed")
            with refuse_invalid_entry():
                await self._run_in_worker(
                    lambda: draft.add_leaves([build_version_leaf(payload, draft.time_seconds)])
                )
            await locks.enter_async_context(self._withdrawals.commit_lock)
            self._withdrawals.check_version(draft.state.versions[-1], usage)
        return draft.state.size - 1
