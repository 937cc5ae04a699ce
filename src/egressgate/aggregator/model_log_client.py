"""The operator's client of the model log. It verifies every reply against a witnessed checkpoint."""

from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from egressgate.api import model_log, vendor
from egressgate.api.log import MAX_BATCH_BYTES, Empty, RosterView
from egressgate.api.merge_state import (
    READ_MERGE_REPORT,
    READ_WITHDRAWAL_POSITIONS,
    READ_WITHDRAWAL_RANGES,
    STORE_MERGE_REPORT,
    MergeReport,
    MergeReportRequest,
    RegisteredWithdrawal,
    WithdrawalRange,
)
from egressgate.api.replica_serials import ReplicaSerials
from egressgate.api.vouching import VouchedGroupClient
from egressgate.errors import InputError, NotFoundError, VerificationError
from egressgate.ledger.canonical import compute_digest, decode_canonical
from egressgate.ledger.chain import RosterChain, TrustAnchor, verify_chain
from egressgate.lineage.manifest import Manifest, VersionEntry
from egressgate.lineage.model_ledger import (
    MAX_SLOT_COUNT,
    LoggedVersion,
    VersionPayload,
    decode_version_payload,
)
from egressgate.lineage.site_lineage import SiteLineage
from egressgate.transport.interfaces import HttpClient
from egressgate.transport.rpc import Endpoint, Message, Reply, call_endpoint

MAX_VERSION_BYTES = MAX_BATCH_BYTES - 64  # The request adds a few bytes.


@dataclass(frozen=True, slots=True)
class History:
    versions: list[LoggedVersion]  # From version 1.
    witness_urls: tuple[str, ...]  # Of the model log's egressgate witnesses.
    former_witness_urls: tuple[str, ...] = ()  # Of its earlier rosters. Sites may still use them.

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
        self._anchor = anchor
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

    async def fetch_history(self) -> History:
        """Return every version that was committed before the call."""
        reply = await self._group.call(vendor.LIST_VERSIONS, Empty(), self._timeout_seconds)
        # The operator verifies like a site whose slot is outside every usage tree.
        lineage = SiteLineage(model_log=self._anchor, site_origin="", slot=MAX_SLOT_COUNT)
        usages = [usage for item in reply.items if (usage := lineage.apply_item(item)) is not None]
        lineage.verify_checkpoint(reply.checkpoint)
        if len(reply.release_counts) != len(usages):
            raise VerificationError(
                "version-order", "the model log's release counts do not match its versions"
            )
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
        )

    async def fetch_payload(self, version: LoggedVersion) -> VersionPayload:
        request = vendor.VersionRequest(version=version.entry.version)
        reply = await self._group.call(vendor.READ_VERSION, request, self._timeout_seconds)
        if compute_digest(reply.payload) != version.entry.payload_sha256:
            raise VerificationError("payload-digest", f"the payload is not that of version {request.version}")
        return decode_version_payload(reply.payload)

    async def reserve_slot(self, origin: str, min_slot: int) -> int:
        """Return a slot from `min_slot` on that the model log has reserved for `origin` alone."""
        request = vendor.SlotReservation(origin=origin, slot=min_slot)
        return (await self._group.call(vendor.RESERVE_SLOT, request, self._timeout_seconds)).slot

    async def fetch_withdrawal_ranges(self) -> dict[str, list[WithdrawalRange]]:
        return (await self._group.call(READ_WITHDRAWAL_RANGES, Empty(), self._timeout_seconds)).ranges

    async def fetch_withdrawal_positions(self) -> dict[str, RegisteredWithdrawal]:
        return (await self._group.call(READ_WITHDRAWAL_POSITIONS, Empty(), self._timeout_seconds)).positions

    async def store_merge_report(self, report: MergeReport) -> None:
        await self._group.call(STORE_MERGE_REPORT, report, self._timeout_seconds)

    async def fetch_merge_report(self, version: LoggedVersion) -> MergeReport | None:
        """Return None for a merge by release 0.3.0, and for a version that `model recover` has refilled."""
        request = MergeReportRequest(manifest_sha256=version.entry.manifest_sha256)
        try:
            return await self._group.call(READ_MERGE_REPORT, request, self._timeout_seconds)
        except NotFoundError:
            return None

    async def submit_version(self, payload: VersionPayload) -> None:
        """Return once a version with the payload's label is witnessed. `fetch_history` then proves it."""
        await self._group.call(vendor.SUBMIT_VERSION, encode_version(payload), self._timeout_seconds)

    async def report_serials(self) -> None:
        await self._group.report_serials(self._timeout_seconds)


def select_overflowing_slots(payload: VersionPayload) -> set[int]:
    """Return the fewest slots without whose exclusions `payload` fits a record, or none if that cannot help.

    The operator's excluded sites are selected last, because a later merge may not exclude them.
    """
    if (excess_bytes := len(msgspec.msgpack.encode(payload)) - MAX_VERSION_BYTES) <= 0:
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


def encode_version(payload: VersionPayload) -> vendor.EncodedVersion:
    if len(encoded := msgspec.msgpack.encode(payload)) > MAX_VERSION_BYTES:
        exclusion_count = sum(len(item.exclusions) for usage in payload.sites for item in usage.ranges)
        raise InputError(
            f"the version has {len(encoded):,} bytes, and the limit is {MAX_VERSION_BYTES:,}: it holds a "
            f"model of {sum(map(len, payload.files)):,} bytes, {len(payload.sites):,} sites and "
            f"{exclusion_count:,} exclusions"
        )
    return vendor.EncodedVersion(payload=encoded)
