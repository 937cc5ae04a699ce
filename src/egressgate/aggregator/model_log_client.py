"""The operator's client of the model log. It verifies every reply against a witnessed checkpoint."""

import contextlib
import functools
import itertools
import zlib
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec

from egressgate.aggregator.copy_progress import call_while_copying
from egressgate.api import model_log, vendor
from egressgate.api.log import MAX_BATCH_BYTES, Empty, RosterView
from egressgate.api.merge_state import (
    READ_MERGE_REPORT_PAGE,
    READ_WITHDRAWAL_POSITIONS_PAGE,
    READ_WITHDRAWAL_RANGES,
    STORE_MERGE_REPORT,
    STORE_MERGE_REPORT_FILE,
    MergeReport,
    MergeReportFile,
    MergeReportPageRequest,
    PositionPageRequest,
    RegisteredWithdrawal,
    WithdrawalRange,
)
from egressgate.api.usage_evidence import UsageEvidence
from egressgate.authorization.replica_serials import ReplicaSerials
from egressgate.authorization.vouching import VouchedGroupClient
from egressgate.errors import (
    FormatError,
    InputError,
    NotFoundError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.canonical import compute_digest, decode_canonical
from egressgate.ledger.chain import RosterChain, TrustAnchor, verify_chain
from egressgate.ledger.payload_file import PayloadFile, describe_payload
from egressgate.limits import (
    CHUNK_SIZE_BYTES,
    MAX_INLINE_PAYLOAD_BYTES,
    MAX_RANGE_CHUNK_COUNT,
    MAX_VERSION_RANGE_CHUNK_COUNT,
    MIN_LONG_UPLOAD_CHUNK_COUNT,
)
from egressgate.lineage.candidates import VersionState, check_selection, require_candidate
from egressgate.lineage.manifest import Manifest, VersionEntry, verify_model
from egressgate.lineage.model_ledger import LoggedVersion
from egressgate.lineage.site_lineage import SiteLineage
from egressgate.lineage.usage_file import count_usage_bytes, decode_usage, split_version
from egressgate.lineage.version_payload import (
    MAX_SLOT_COUNT,
    FileVersion,
    FleetUsage,
    ModelFiles,
    StoredVersion,
    VersionPayload,
    decode_version_payload,
)
from egressgate.transport.chunk_transfer import download_chunks, require_chunk_count, upload_chunks
from egressgate.transport.concurrency import transfer_files
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.progress import ProgressCounter, report_progress
from egressgate.transport.rpc import Endpoint, Message, Reply, call_endpoint
from egressgate.transport.transfer_window import TransferWindow

MAX_USAGE_BYTES = 60 * 2**20
MAX_PAGE_COUNT = 1024
MAX_UPLOAD_COUNT = 8  # Each change of the leader before the commit can need another upload.


@dataclass(frozen=True, slots=True)
class History:
    versions: list[LoggedVersion]  # From version 1.
    witness_urls: tuple[str, ...]  # Of the model log's egressgate witnesses.
    former_witness_urls: tuple[str, ...] = ()  # Of its earlier rosters. Sites may still use them.
    roster_counts: tuple[int, ...] = ()  # For each version, the number of rosters that precede it.
    states: Mapping[int, VersionState] = field(default_factory=dict)  # By version, unless it is stable.

    @property
    def manifests(self) -> dict[int, Manifest]:
        return {item.manifest.version: item.manifest for item in self.versions}

    def find_label(self, label: str) -> LoggedVersion | None:
        return next((item for item in self.versions if item.manifest.label == label), None)

    def get_version(self, version: int | None) -> LoggedVersion:
        """Return `version`, or the newest if it is None."""
        if not self.versions:
            raise NotFoundError("the model log has no version yet; run `egressgate model merge`")
        if version is not None and not 1 <= version <= len(self.versions):
            raise NotFoundError(f"version must be between 1 and {len(self.versions)}, not {version}")
        return self.versions[-1 if version is None else version - 1]

    def get_state(self, version: int) -> VersionState:
        return self.states.get(version, "stable")

    def select_model(self, version: int | None, *, is_candidate: bool = False) -> LoggedVersion:
        """Return `version`, the undecided candidate, or by default the newest stable version."""
        newest_state = self.get_state(len(self.versions))
        check_selection(version, is_candidate=is_candidate)
        if is_candidate:
            require_candidate(newest_state)
        elif version is None and newest_state != "stable":
            version = len(self.versions) - 1
        return self.get_version(version)


class ModelLogClient:
    def __init__(
        self,
        http: HttpClient,
        anchor: TrustAnchor,
        urls: Sequence[str],
        timeout_seconds: float,
        serials: ReplicaSerials,
    ) -> None:
        # A version holds the weights and every site's usage record, which a replaced replica must not get.
        self._group = VouchedGroupClient(http, urls, anchor, serials, self._fetch_roster_view)
        self.history_chain: RosterChain | None = None  # The witnessed rosters at the last `fetch_history`.
        self._anchor = anchor
        self._last_version: tuple[VersionEntry, StoredVersion] | None = None  # Its parts are read in turn.
        self._timeout_seconds = timeout_seconds

    async def cancel_polls(self) -> None:
        await self._group.cancel_polls()

    async def call_leader(self, endpoint: Endpoint[Message, Reply], message: Message) -> Reply:
        """Return a current replica's reply, for state that no checkpoint proves."""
        return await self._group.call(endpoint, message, self._timeout_seconds)

    async def _fetch_roster_view(self, http: HttpClient, url: str, timeout_seconds: float) -> RosterView:
        request = model_log.ModelHeadRequest(origin=self._anchor.origin)
        head = await call_endpoint(http, url, model_log.READ_MODEL_HEAD, request, timeout_seconds)
        return RosterView(roster_notes=head.roster_notes, leader_id=None)

    async def fetch_chain(self) -> RosterChain:
        """Return the witnessed rosters."""
        request = model_log.ModelHeadRequest(origin=self._anchor.origin, is_linearizable=True)
        head = await self.call_leader(model_log.READ_MODEL_HEAD, request)
        return verify_chain(head.roster_notes).verify_anchor(self._anchor)

    async def _fetch_version_list(self) -> vendor.VersionList:
        """The log only grows, so the last page's checkpoint covers the entries of all pages."""
        listing = vendor.VersionList(checkpoint=b"", items=[], release_counts=[])
        for _ in range(MAX_PAGE_COUNT):
            request = vendor.VersionPageRequest(start=len(listing.items))
            page = await self.call_leader(vendor.LIST_VERSIONS_PAGE, request)
            listing.items.extend(page.versions.items)
            listing.release_counts.extend(page.versions.release_counts)
            listing.optimizers.update(page.versions.optimizers)
            listing.states.update(page.versions.states)
            if not page.has_more:
                return msgspec.structs.replace(listing, checkpoint=page.versions.checkpoint)
        raise FormatError(f"the list of versions exceeds {MAX_PAGE_COUNT} pages")

    async def fetch_history(self) -> History:
        """Return every version that was committed before the call."""
        reply = await self._fetch_version_list()
        # The operator verifies like a site whose slot is outside every usage tree.
        lineage = SiteLineage(model_log=self._anchor, site_origin="", slot=MAX_SLOT_COUNT)
        usages, roster_counts = [], []
        for item in reply.items:
            if (usage := lineage.apply_item(item)) is not None:
                usages.append(usage)
                roster_counts.append(len(lineage.roster_notes))
        lineage.verify_checkpoint(reply.checkpoint)
        if len(reply.release_counts) != len(usages):
            raise VerificationError(
                "version-order", "the model log's release counts do not match its versions"
            )
        self.history_chain = lineage.chain
        return History(
            [
                LoggedVersion(
                    usage.index,
                    decode_canonical(reply.items[usage.index].entry, VersionEntry),
                    usage.manifest,
                    count,
                    reply.optimizers.get(usage.manifest.version),
                )
                for usage, count in zip(usages, reply.release_counts, strict=True)
            ],
            tuple(witness.url for witness in lineage.chain.roster.witnesses if not witness.is_standard),
            tuple(
                witness.url
                for roster in lineage.chain.rosters[:-1]
                for witness in roster.witnesses
                if not witness.is_standard
            ),
            tuple(roster_counts),
            reply.states,
        )

    async def fetch_stored_version(self, version: LoggedVersion) -> StoredVersion:
        if self._last_version is None or self._last_version[0] != version.entry:
            payload = await self._fetch_payload(version)
            if compute_digest(payload) != version.entry.payload_sha256:
                raise VerificationError(
                    "payload-digest", f"the payload is not that of version {version.entry.version}"
                )
            self._last_version = (version.entry, decode_version_payload(payload))
        return self._last_version[1]

    async def _fetch_payload(self, version: LoggedVersion) -> bytes:
        request = vendor.VersionRequest(version=version.entry.version)
        payload = (await self.call_leader(vendor.DESCRIBE_VERSION, request)).payload
        if isinstance(payload, PayloadFile):
            return bytes(await self._download_files(version, None, [payload]))
        return payload

    async def fetch_usage(self, version: LoggedVersion) -> FleetUsage:
        if isinstance(stored := await self.fetch_stored_version(version), FileVersion):
            return decode_usage(bytes(await self._download_files(version, stored, [stored.usage_file])))
        return stored

    async def fetch_model(self, version: LoggedVersion) -> bytes:
        if isinstance(stored := await self.fetch_stored_version(version), FileVersion):
            model = bytes(await self._download_files(version, stored, [stored.model_file]))
        else:
            model = stored.model
        verify_model(version.manifest, model)
        return model

    async def fetch_model_prefix(self, version: LoggedVersion) -> bytes:
        """Return a prefix of the model that has its header."""
        if not isinstance(stored := await self.fetch_stored_version(version), FileVersion):
            return stored.model
        prefix = b""
        for index in range(stored.model_file.chunk_count):
            prefix += await self._fetch_chunks(version, stored, stored.model_file, range(index, index + 1))
            if len(prefix) >= 8 + int.from_bytes(prefix[:8], "little"):
                break
        return prefix

    async def fetch_optimizer_state(self, version: LoggedVersion) -> bytearray:
        if not isinstance(stored := await self.fetch_stored_version(version), FileVersion):
            return bytearray(stored.files.optimizer_state)
        return await self._download_files(version, stored, stored.state_files)

    async def fetch_files(self, version: LoggedVersion) -> ModelFiles:
        return ModelFiles(await self.fetch_model(version), await self.fetch_optimizer_state(version))

    async def _download_files(
        self, version: LoggedVersion, stored: FileVersion | None, files: Sequence[PayloadFile]
    ) -> bytearray:
        """Return the concatenated contents of `files`. Without `stored`, that is the leaf's payload."""
        content = bytearray(sum(file.size_bytes for file in files))
        starts = list(itertools.accumulate((file.size_bytes for file in files), initial=0))
        progress = ProgressCounter(f"Reading version {version.entry.version}", files)

        async def download_file(file: PayloadFile) -> None:
            async def copy_range(chunks: range) -> None:
                data = await self._fetch_chunks(version, stored, file, chunks)
                for start in itertools.compress(starts, [file == other for other in files]):
                    offset = start + file.locate_chunks(chunks).start
                    content[offset : offset + len(data)] = data
                progress.add_bytes(len(data))

            await download_chunks(file, copy_range, self._timeout_seconds)

        await transfer_files(files, download_file)
        return content

    async def _fetch_chunks(
        self, version: LoggedVersion, stored: FileVersion | None, file: PayloadFile, chunks: range
    ) -> bytes:
        file_index = None if stored is None else stored.payload_files.index(file)
        request = vendor.VersionChunksRequest(
            version=version.entry.version, file_index=file_index, start=chunks.start, end=chunks.stop
        )
        data = (await self.call_leader(vendor.READ_VERSION_CHUNKS, request)).data
        file.verify_chunks(chunks.start, require_chunk_count(chunks, data))
        return data

    async def reserve_slot(self, origin: str, min_slot: int) -> int:
        """Return a slot from `min_slot` on that the model log has reserved for `origin` alone."""
        request = vendor.SlotReservation(origin=origin, slot=min_slot)
        return (await self._group.call(vendor.RESERVE_SLOT, request, self._timeout_seconds)).slot

    async def fetch_withdrawal_ranges(self) -> dict[str, list[WithdrawalRange]]:
        return (await self._group.call(READ_WITHDRAWAL_RANGES, Empty(), self._timeout_seconds)).ranges

    async def fetch_withdrawal_positions(self) -> dict[str, RegisteredWithdrawal]:
        """Return each site's position as of the call's start, or later."""
        positions: dict[str, RegisteredWithdrawal] = {}
        for _ in range(MAX_PAGE_COUNT):
            request = PositionPageRequest(after_origin=max(positions, default=""))
            page = await self.call_leader(READ_WITHDRAWAL_POSITIONS_PAGE, request)
            positions.update(page.positions)
            if not page.has_more:
                return positions
        raise FormatError(f"the list of withdrawal positions exceeds {MAX_PAGE_COUNT} pages")

    async def store_merge_report(self, report: MergeReport) -> None:
        if len(data := msgspec.msgpack.encode(report)) > MAX_RANGE_CHUNK_COUNT * CHUNK_SIZE_BYTES:
            request = MergeReportFile(file=describe_payload(data))
            await self._submit_files(
                {request.file: memoryview(data)}, lambda: self.call_leader(STORE_MERGE_REPORT_FILE, request)
            )
        else:
            await self._group.call(STORE_MERGE_REPORT, report, self._timeout_seconds)

    async def fetch_merge_report(self, version: LoggedVersion) -> MergeReport | None:
        """Return None for a merge by release 0.3.0, and for a version that `model recover` has refilled."""
        manifest_sha256, data = version.entry.manifest_sha256, bytearray()
        while len(data) <= MAX_BATCH_BYTES:
            request = MergeReportPageRequest(manifest_sha256=manifest_sha256, offset=len(data))
            if not (page := await self.call_leader(READ_MERGE_REPORT_PAGE, request)).data:
                return None
            data += page.data
            if len(data) >= page.size_bytes:
                return msgspec.msgpack.decode(zlib.decompress(data), type=MergeReport)
        raise FormatError(f"a merge report has at most {MAX_BATCH_BYTES:,} bytes")

    async def submit_version(self, payload: VersionPayload, evidence: UsageEvidence) -> None:
        """Return once a version with the payload's label is witnessed. `fetch_history` then proves it."""
        check_usage_size(payload)
        if count_usage_bytes(payload) + sum(map(len, payload.files)) > MAX_INLINE_PAYLOAD_BYTES:
            version, contents = split_version(payload)
            return await self._submit_files(contents, lambda: self._submit_record(version, evidence))
        return await self._submit_record(payload, evidence)

    async def _submit_files(
        self, contents: dict[PayloadFile, memoryview], submit_request: Callable[[], Awaitable[object]]
    ) -> None:
        """Upload `contents` before `submit_request`, which raises `NotFoundError` if the leader lacks one."""
        for _ in range(MAX_UPLOAD_COUNT):
            await self._upload_files(contents)
            with contextlib.suppress(NotFoundError):
                await call_while_copying(self._group, submit_request, self._timeout_seconds)
                report_progress("Replicating the version", 0, 0)
                return
        raise UnavailableError(f"the model log's leader changed after each of {MAX_UPLOAD_COUNT} uploads")

    async def _submit_record(self, version: StoredVersion, evidence: UsageEvidence) -> None:
        request = vendor.VersionSubmission(payload=msgspec.msgpack.encode(version), evidence=evidence)
        await self.call_leader(vendor.SUBMIT_VERSION, request)

    async def _upload_files(self, contents: dict[PayloadFile, memoryview]) -> None:
        progress = ProgressCounter("Uploading the version", contents)

        async def send_range(file: PayloadFile, chunks: range) -> list[int]:
            data = bytes(contents[file][file.locate_chunks(chunks)])
            request = vendor.VersionChunks(file=file, start=chunks.start, data=data)
            indexes = (await self.call_leader(vendor.UPLOAD_VERSION_CHUNKS, request)).indexes
            progress.add_bytes(len(data))
            return indexes

        async def upload_file(file: PayloadFile) -> None:
            # It starts with a probe, because a revert's files are stored.
            upload = functools.partial(
                upload_chunks, file, functools.partial(send_range, file), self._timeout_seconds, ()
            )
            if file.chunk_count >= MIN_LONG_UPLOAD_CHUNK_COUNT:
                with contextlib.suppress(InputError):  # A leader of release 0.6.0 refuses a long range.
                    return await upload(window=TransferWindow(max_range_length=MAX_VERSION_RANGE_CHUNK_COUNT))
            return await upload()

        await transfer_files(contents, upload_file)
        # The leader answers once the other replicas and the mirror have their copies.
        report_progress("Replicating the version", 0, progress.total_bytes)

    async def report_serials(self) -> None:
        await self._group.report_serials(self._timeout_seconds)


def select_overflowing_slots(payload: VersionPayload) -> set[int]:
    """Return the fewest slots without whose exclusions `payload` is accepted, or none if that cannot help.

    The operator's excluded sites are selected last, because a later merge may not exclude them.
    """
    if (excess_bytes := count_usage_bytes(payload) - MAX_USAGE_BYTES) <= 0:
        return set()
    excluded_sites, slots = set(payload.excluded_sites), set()
    sizes = [
        (usage.site not in excluded_sites, sum(map(len, map(msgspec.msgpack.encode, exclusions))), usage.slot)
        for usage in payload.sites
        if (exclusions := [exclusion for item in usage.ranges for exclusion in item.exclusions])
    ]
    for _, size_bytes, slot in sorted(sizes, reverse=True):
        slots.add(slot)
        if (excess_bytes := excess_bytes - size_bytes) <= 0:
            return slots
    return set()


def check_usage_size(payload: VersionPayload) -> None:
    if (size_bytes := count_usage_bytes(payload)) > MAX_USAGE_BYTES:
        exclusion_count = sum(len(item.exclusions) for usage in payload.sites for item in usage.ranges)
        raise InputError(
            f"the version's usage records have {size_bytes:,} bytes, and the limit is {MAX_USAGE_BYTES:,}: "
            f"they hold {len(payload.sites):,} sites and {exclusion_count:,} exclusions"
        )
