"""Exports the auditor's verified records as an evidence bundle."""

import copy
import dataclasses
import hashlib
import itertools
import operator
from collections.abc import Callable, Collection, Iterator
from typing import BinaryIO

import msgspec

from egressgate.audit.bundles import records
from egressgate.audit.checks.erasures import list_erasures
from egressgate.audit.checks.log_copy import SiteCopy
from egressgate.audit.checks.observations import Observations
from egressgate.audit.checks.usage import convert_to_item
from egressgate.audit.findings import LogName
from egressgate.audit.fork_evidence import ForkEvidence
from egressgate.audit.reports.release_states import VerifiedRecords, iterate_releases
from egressgate.errors import InputError, UnavailableError
from egressgate.ledger.log_state import Leaf
from egressgate.limits import CHUNK_SIZE_BYTES
from egressgate.tlog.keys import SigningKey

LeafReader = Callable[[LogName, int, int, int], Iterator[Leaf]]
"""Return the leaves of a log and generation, from `start` up to `end`."""


class BundleWriter:
    """Writes both logs at once. Then call `write_file` for each included file, in order, and `write_seal`."""

    def __init__(
        self,
        file: BinaryIO,
        source: VerifiedRecords,
        read_leaves: LeafReader,
        key: SigningKey,
        bundle_format: int = records.BUNDLE_FORMAT,
    ) -> None:
        if (log := source.site.newest_copy) is None:
            raise UnavailableError("no part of the site log has been verified, so there is nothing to export")
        if key.verifier.encode() not in log.state.chain.roster.auditor_keys:
            raise InputError(
                f"the verified roster does not list {key.verifier.name}, so it cannot seal a bundle"
            )
        self._file = file
        self._key = key
        self._digest = hashlib.sha256()
        if source.erasure_statements:
            bundle_format = records.FILES_BUNDLE_FORMAT
        if needs_observations := _needs_observations(source):
            bundle_format = records.OBSERVATIONS_BUNDLE_FORMAT
        self._write_record(records.HeaderRecord(bundle_format))
        # Receipts are counted as written, because another audit may store an older one meanwhile.
        receipt_count = 0
        for record in _list_records(source, read_leaves):
            receipt_count += isinstance(record, records.ReceiptRecord)
            self._write_record(record)
        if needs_observations:
            self._write_record(records.ObservationsRecord(source.receipts.observations))
        self._seal = build_seal(source, log, receipt_count, 0, self._digest.hexdigest())

    def write_file(self, generation: int, index: int, payload: bytes) -> None:
        for offset in range(0, len(payload), CHUNK_SIZE_BYTES):
            self._write_record(
                records.ChunkRecord(generation, index, payload[offset : offset + CHUNK_SIZE_BYTES])
            )

    def write_seal(self, forks: Collection[ForkEvidence], verdict: records.VerdictRecord) -> None:
        for record in (*forks, verdict):
            self._write_record(record)
        seal = msgspec.structs.replace(self._seal, fork_count=len(forks), sha256=self._digest.hexdigest())
        self._write_record(records.SealRecord(seal.sign_note(self._key)))

    def _write_record(self, record: msgspec.Struct) -> None:
        self._digest.update(line := records.encode_record(record))
        self._file.write(line)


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


def _needs_observations(source: VerifiedRecords) -> bool:
    """Return whether the report depends on them. If not, the bundle keeps an earlier format."""
    bare = dataclasses.replace(source, receipts=copy.copy(source.receipts))
    bare.receipts.observations = Observations()
    facts = (
        itertools.chain(
            list_erasures(each.site, each.receipts, each.erasure_statements),
            iterate_releases(each, is_model_log_current=False),
        )
        for each in (source, bare)
    )
    return any(map(operator.ne, *facts))


def _list_records(source: VerifiedRecords, read_leaves: LeafReader) -> Iterator[msgspec.Struct]:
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
    for statement in source.erasure_statements.values():
        yield from (records.ErasureRecord(each.note) for each in (*statement.retracted, statement))
