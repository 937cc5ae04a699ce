"""Everything that the auditor can prove about one release."""

import msgspec

from egressgate.audit.reports.release_states import VerifiedRecords
from egressgate.audit.reports.report import AuditReport, ReleaseRow
from egressgate.audit.store import AuditStore
from egressgate.errors import NotFoundError, VerificationError
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.log_state import verify_payload_digest
from egressgate.lineage.usage import EXCLUSION_DESCRIPTIONS
from egressgate.privacy.accounting import get_grid_step
from egressgate.privacy.payload import decode_values
from egressgate.privacy.plan import Query, decode_plan
from egressgate.tlog.merkle import build_inclusion_proof, hash_leaf
from egressgate.tlog.proof import TlogProof


class ReleaseDetail(msgspec.Struct, frozen=True, kw_only=True):
    release: ReleaseRow
    entry: str  # The exact bytes of the leaf.
    payload: bytes | None  # The exact bytes that left; base64 in JSON. None for a file that was not fetched.
    values: list[float] | None  # In the query's own units, as is `sigma`. None for a query with `tensors`.
    sigma: float
    base_version: int | None
    plan_sha256: str
    privacy_unit: str
    definition: Query
    proof: str  # A C2SP tlog-proof. Its extra data is the entry.
    policy: str  # The C2SP tlog-policy under which `proof` verifies.
    receipt: str | None
    inherited_by: list[int]
    possibly_inherited_by: list[int]  # These start from weights that the vendor supplied after it left.
    exclusion_description: str | None

    def add_payload(self, payload: bytes) -> "ReleaseDetail":
        values = None if self.definition.tensors else decode_values(self.definition, payload)
        release = msgspec.structs.replace(self.release, is_payload_verified=True)
        return msgspec.structs.replace(self, release=release, payload=payload, values=values)


def describe_release(
    records: VerifiedRecords, store: AuditStore, report: AuditReport, index: int, generation: int
) -> ReleaseDetail:
    row = next((row for row in report.releases if (row.generation, row.index) == (generation, index)), None)
    log = records.site.copies.get(generation)
    if row is None or log is None or not isinstance(entry := log.entries.read_entry(index), ReleaseEntry):
        size = records.site.get_size(generation)
        raise NotFoundError(
            f"index {index} is not a release in the {size} entries of generation {generation}"
        )

    (leaf,) = store.read_leaves("site", generation, index, index + 1)
    try:
        if hash_leaf(leaf.entry) != log.read_subtree(0, index):
            raise VerificationError("leaf-hash", f"entry {index} has changed")
        verify_payload_digest(leaf)
    except VerificationError as error:
        raise store.create_corruption_error(error) from error

    state = log.snapshots[max(earlier for earlier in log.snapshots if earlier < index)]
    plan = decode_plan(state.plan or b"")
    query = plan.get_query(entry.query)
    hashes = build_inclusion_proof(index, log.size, log.read_subtree)
    detail = ReleaseDetail(
        release=row,
        entry=leaf.entry.decode(),
        payload=None,
        values=None,
        sigma=entry.grid_sigma * get_grid_step(query),
        base_version=entry.base_version,
        plan_sha256=entry.plan_sha256,
        privacy_unit=plan.privacy_unit,
        definition=query,
        proof=TlogProof(index, hashes, log.checkpoint, leaf.entry).encode().decode(),
        policy=log.state.chain.roster.format_policy(),
        receipt=next((receipt.note for receipt in records.receipts.list_earliest(generation, index)), None),
        inherited_by=report.versions[row.model_version - 1].inherited_by if row.model_version else [],
        possibly_inherited_by=[
            version.version
            for version in report.versions
            if (supplied := report.find_supplied_version(version.version)) and supplied.may_derive_from(row)
        ],
        exclusion_description=EXCLUSION_DESCRIPTIONS[row.exclusion_reason] if row.exclusion_reason else None,
    )
    return detail.add_payload(leaf.payload) if leaf.payload else detail
