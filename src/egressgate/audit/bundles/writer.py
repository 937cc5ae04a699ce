"""Exports the auditor's verified records as an evidence bundle."""

import hashlib
import itertools
from collections.abc import Callable, Iterator
from typing import BinaryIO

import msgspec

from egressgate.audit.bundles import records
from egressgate.audit.checks.fork_evidence import ForkEvidence
from egressgate.audit.checks.log_copy import SiteCopy
from egressgate.audit.checks.usage import convert_to_item
from egressgate.audit.findings import LogName
from egressgate.audit.reports.builder import VerifiedRecords
from egressgate.errors import InputError
from egressgate.ledger.log_state import Leaf
from egressgate.tlog.keys import SigningKey

LeafReader = Callable[[LogName, int, int, int], Iterator[Leaf]]
"""Return the leaves of a log and generation, from `start` up to `end`."""


def write_bundle(
    file: BinaryIO,
    source: VerifiedRecords,
    read_leaves: LeafReader,
    forks: list[ForkEvidence],
    verdict: records.VerdictRecord,
    key: SigningKey,
) -> None:
    log = source.site.newest_copy
    if log is None or key.verifier.encode() not in log.state.chain.roster.auditor_keys:
        raise InputError(f"the verified roster does not list {key.verifier.name}, so it cannot seal a bundle")
    digest = hashlib.sha256()
    # Receipts are counted as written, because another audit may store an older one meanwhile.
    receipt_count = 0
    for record in itertools.chain(_list_records(source, read_leaves), forks, [verdict]):
        receipt_count += isinstance(record, records.ReceiptRecord)
        line = records.encode_record(record)
        digest.update(line)
        file.write(line)
    seal = build_seal(source, log, receipt_count, len(forks), digest.hexdigest())
    file.write(records.encode_record(records.SealRecord(seal.sign_note(key))))


def build_seal(
    source: VerifiedRecords, newest: SiteCopy, receipt_count: int, fork_count: int, sha256: str
) -> records.Seal:
    generations = source.site.copies
    return records.Seal(
        origin=newest.state.chain.roster.origin,
        entry_count=sum(log.size for log in generations.values()),
        receipt_count=receipt_count,
        model_entry_count=source.model.get_size(0),
        fork_count=fork_count,
        sha256=sha256,
    )


def _list_records(source: VerifiedRecords, read_leaves: LeafReader) -> Iterator[msgspec.Struct]:
    yield records.HeaderRecord()
    for generation, log in source.site.copies.items():
        for leaf in read_leaves("site", generation, 0, log.size):
            yield records.LeafRecord(msgspec.Raw(leaf.entry), leaf.payload)
        yield records.CheckpointRecord(generation, log.checkpoint.decode())
        for receipt in source.receipts.read_receipts(generation):
            yield records.ReceiptRecord(receipt.note)
    if (model_log := source.model.newest_copy) is not None:
        for item in map(convert_to_item, read_leaves("model", 0, 0, model_log.size)):
            yield records.ModelEntryRecord(
                item.entry.decode(),
                None if item.manifest is None else item.manifest.decode(),
                None if item.record is None else item.record.decode(),
                tuple(node_hash.hex() for node_hash in item.proof),
            )
        yield records.ModelCheckpointRecord(model_log.checkpoint.decode())
