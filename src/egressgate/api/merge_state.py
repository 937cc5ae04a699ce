"""What the model log stores for merges outside its tree: sites' newest withdrawals, and merge reports.

Only the leader serves these endpoints.
"""

from collections.abc import Iterable

from egressgate.api.log import MAX_BATCH_BYTES, MAX_ROSTER_CHAIN_BYTES, Empty, Message
from egressgate.api.payloads import ChunkData
from egressgate.api.rosters import ChainRequest
from egressgate.ledger.canonical import Count, Digest
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.commands import Erase, Withdraw, Withdrawal
from egressgate.ledger.payload_file import PayloadFile
from egressgate.limits import MAX_CHUNK_REQUEST_BYTES
from egressgate.lineage.recipe import ManifestRecipe
from egressgate.transport.rpc import Endpoint

# By `Enrolment.origin`: the generation of the site's newest registered withdrawal, and the log size with it.
Positions = dict[str, tuple[Count, Count]]


def list_roster_digests(chain: RosterChain) -> tuple[str, ...]:
    return (*filter(None, (roster.previous_sha256 for roster in chain.rosters)), chain.head_sha256)


def is_covered(selection: Withdraw, logged: Iterable[Withdraw]) -> bool:
    return any(isinstance(each, type(selection)) and each.covers_range(selection) for each in logged)


def format_withdrawal_command(selection: Withdraw) -> str:
    options = [f"--from {selection.first_window}"] if selection.first_window else []
    options += [f"--to {selection.last_window}", *(f"--query {name}" for name in selection.queries)]
    return (
        f"`egressgate policy {'erase' if isinstance(selection, Erase) else 'withdraw'} {' '.join(options)}`"
    )


class RegisteredWithdrawal(Message, frozen=True, kw_only=True):
    position: tuple[Count, Count] = (0, 0)  # As in `Positions`. The default means no withdrawal.
    roster_digests: tuple[Digest, ...] = ()  # Of the roster chain in its proof, by epoch.
    stored_bytes: Count = 0  # Of the site's earlier registrations.

    def is_forked_from(self, chain: RosterChain, link_count: int | None = None) -> bool:
        """Compare `link_count` links, or all. A rotated owner key can sign a fork."""
        pairs = zip(self.roster_digests[:link_count], list_roster_digests(chain), strict=False)
        return any(digest != other_digest for digest, other_digest in pairs)


class WithdrawalProof(ChainRequest, frozen=True, kw_only=True):
    """The gate's `Acknowledgement` of a withdrawal."""

    index: Count
    entry: bytes
    proof: list[bytes]
    checkpoint: bytes


class PositionPageRequest(Message, frozen=True, kw_only=True):
    after_origin: str  # The greatest one of the previous page, or empty.


class PositionPage(Message, frozen=True, kw_only=True):
    positions: dict[str, RegisteredWithdrawal]  # By `Enrolment.origin`.
    has_more: bool


class WithdrawalRange(Message, frozen=True, kw_only=True):
    position: tuple[Count, Count]  # As in `Positions`.
    selection: Withdrawal  # It ends by the date of its entry.


class WithdrawalRanges(Message, frozen=True, kw_only=True):
    ranges: dict[str, list[WithdrawalRange]]  # By `Enrolment.origin`: those that no version has read.


class SiteWithdrawals(Message, frozen=True, kw_only=True):
    selections: list[Withdrawal]  # Of the site's `WithdrawalRanges`.


class MergeReport(Message, frozen=True, kw_only=True):
    """What the merge that built a version knew, and the version's payload does not hold."""

    manifest_sha256: Digest
    requested_recipe: ManifestRecipe
    deferred_sites: dict[str, str] | None  # None if unknown.
    unchecked_sites: list[str]
    # The withdrawals after the version's ranges that match none of its releases.
    checked_withdrawals: Positions


class MergeReportFile(Message, frozen=True, kw_only=True):
    file: PayloadFile  # An encoded `MergeReport`.


class MergeReportPageRequest(Message, frozen=True, kw_only=True):
    manifest_sha256: Digest
    offset: Count


class MergeReportPage(Message, frozen=True, kw_only=True):
    data: ChunkData  # Of the encoded `MergeReport`, compressed with zlib.
    size_bytes: Count  # Of all pages. It is 0 if there is no report.


# Unsigned: the request proves that a withdrawal is witnessed. Idempotent. After the reply, every version
# that uses a release of the site without having read the withdrawal is either witnessed or refused.
REGISTER_WITHDRAWAL = Endpoint("/v1/register-withdrawal", WithdrawalProof, Empty, 2 * MAX_ROSTER_CHAIN_BYTES)

# Signed like `READ_LINEAGE`.
READ_SITE_WITHDRAWALS = Endpoint(
    "/v1/site-withdrawals", ChainRequest, SiteWithdrawals, MAX_ROSTER_CHAIN_BYTES
)

# Role operator.
READ_WITHDRAWAL_POSITIONS_PAGE = Endpoint("/v1/withdrawal-positions-page", PositionPageRequest, PositionPage)
READ_WITHDRAWAL_RANGES = Endpoint("/v1/withdrawal-ranges", Empty, WithdrawalRanges)
# Idempotent. It precedes the submission of the version.
STORE_MERGE_REPORT = Endpoint("/v1/store-merge-report", MergeReport, Empty, MAX_BATCH_BYTES)
# Like `STORE_MERGE_REPORT`, after `UPLOAD_VERSION_CHUNKS`. NotFoundError unless the leader has the file.
STORE_MERGE_REPORT_FILE = Endpoint(
    "/v1/store-merge-report-file", MergeReportFile, Empty, MAX_CHUNK_REQUEST_BYTES
)
READ_MERGE_REPORT_PAGE = Endpoint("/v1/merge-report-page", MergeReportPageRequest, MergeReportPage)
