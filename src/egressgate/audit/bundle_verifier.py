"""Offline verification of an evidence bundle or of fork evidence, with public keys only and no clock."""

import codecs
import datetime
import hashlib
import itertools
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, BinaryIO

import msgspec

from egressgate.audit.bundles import records
from egressgate.audit.bundles.file_verifier import verify_files
from egressgate.audit.bundles.writer import build_seal
from egressgate.audit.checks.erasures import add_statement, verify_statement
from egressgate.audit.checks.log_copy import Copy, LogHistory, create_site_history
from egressgate.audit.checks.periods import (
    assess_forfeits,
    assess_kept_entries,
    assess_recoveries,
    find_first_unstated_generation,
)
from egressgate.audit.checks.receipts import ReceiptIndex
from egressgate.audit.checks.usage import assess_usage, convert_to_leaf, create_model_history
from egressgate.audit.findings import Assessment, Coverage, Finding
from egressgate.audit.fork_evidence import (
    EVIDENCE_FORMAT,
    EVIDENCE_TYPE,
    ForkEvidence,
    assess_evidence,
    verify_evidence,
)
from egressgate.audit.reports.builder import build_report, summarize_findings
from egressgate.audit.reports.release_states import VerifiedRecords
from egressgate.audit.reports.report import AuditReport, convert_to_datetime
from egressgate.audit.reports.warnings import assess_conditions
from egressgate.errors import FormatError, InputError, UpgradeNeededError, VerificationError
from egressgate.ledger.canonical import decode_canonical
from egressgate.ledger.chain import Trust
from egressgate.ledger.formats import LogFeature
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.statement import SignedStatement, parse_statement
from egressgate.lineage.site_lineage import LineageItem
from egressgate.tlog.keys import parse_verifier_key
from egressgate.tlog.note import parse_note, verify_signatures

BLOCK_SIZE_BYTES = 2**16
_TRUNCATION_HINT = "; the file is probably truncated"
_CONVERSION_HINT = "; verification needs the exported bytes, so copy the file without text conversion"

PayloadHandler = Callable[[bytes], None]

_record_decoder = msgspec.json.Decoder(records.Record)


class _FirstLine(msgspec.Struct):
    type: str
    format: int


def verify_file(path: Path, trust: Trust, handle_payload: PayloadHandler | None = None) -> AuditReport:
    """Return the report that the file proves. A file that fails a check yields a violation and no records.

    `handle_payload` gets each payload of the site log as it is read, and so before it is verified.
    """
    try:
        with path.open("rb") as file:
            return _verify_stream(file, trust, handle_payload)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except VerificationError as error:
        report = summarize_findings(Assessment(violations=[Finding(error.check, error.detail)]))
        return msgspec.structs.replace(report, is_file_invalid=True)


def _verify_stream(file: BinaryIO, trust: Trust, handle_payload: PayloadHandler | None) -> AuditReport:
    first_line = file.readline(records.MAX_LINE_BYTES)
    if first_line.startswith((codecs.BOM_UTF8, codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
        raise FormatError(f"the file starts with a byte-order mark{_CONVERSION_HINT}")
    try:
        header = msgspec.json.decode(first_line, type=_FirstLine)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise FormatError("the file is neither an evidence bundle nor fork evidence") from error
    if header.format > (
        EVIDENCE_FORMAT if header.type == EVIDENCE_TYPE else records.OBSERVATIONS_BUNDLE_FORMAT
    ):
        raise UpgradeNeededError(f"upgrade needed: the file has format {header.format}")
    if header.type == EVIDENCE_TYPE and not file.read(1):
        evidence = decode_canonical(first_line.rstrip(), ForkEvidence)
        return summarize_findings(assess_evidence(evidence, trust))
    if header.type == records.BUNDLE_TYPE and first_line.endswith(b"\r\n"):
        raise FormatError(f"the bundle has CRLF line endings{_CONVERSION_HINT}")
    if header.format < 1 or first_line != records.encode_record(records.HeaderRecord(header.format)):
        raise FormatError("the first line is not the header of an evidence bundle")
    verifier = _BundleVerifier(file, first_line, trust, handle_payload)
    try:
        return verifier.verify_bundle(header.format)
    except UpgradeNeededError:
        verifier.verify_digest()  # One altered byte can look like a later format.
        raise


def _create_unknown_verdict() -> records.VerdictRecord:
    detail = (
        "a bundle of format 1 does not state whether its audit was complete, so either log may have had more"
    )
    return records.VerdictRecord([], [], [], [Finding("no-verdict", detail)], Coverage())


def _read_proven_time(history: LogHistory[Copy]) -> datetime.datetime | None:
    """Return the latest time that both quorums signed, or None if `history` is empty.

    Witnesses that know nothing of a successor log or an override renew their cosignatures for anyone.
    """
    if (log := history.newest_copy) is None:
        return None
    roster = log.state.chain.roster
    return convert_to_datetime(roster.find_reached_time(roster.read_cosignatures(parse_note(log.checkpoint))))


class _BundleVerifier:
    """Reads the bundle once, and holds one block of payloads at a time."""

    def __init__(
        self, file: BinaryIO, first_line: bytes, trust: Trust, handle_payload: PayloadHandler | None
    ) -> None:
        self._handle_payload = handle_payload
        self._trust = trust
        self._digest = hashlib.sha256(first_line)
        self._last_line = b""
        site = create_site_history(trust.site)
        self._records = VerifiedRecords(site, ReceiptIndex(site), create_model_history(trust.model_log, site))
        self._groups = itertools.groupby(itertools.chain.from_iterable(self._read_blocks(file)), type)
        self._group = next(self._groups, None)
        self._is_group_taken = False

    def verify_bundle(self, bundle_format: int) -> AuditReport:
        site, model = self._records.site, self._records.model
        # 1. Each generation replays under the ledger's rules, up to a witnessed checkpoint.
        receipt_notes = {}
        while self._is_next(records.LeafRecord):
            generation = self._verify_generation()
            receipt_notes[generation] = [record.note for record in self._take_group(records.ReceiptRecord)]
        # 2. Each receipt is that of an enrolled shard, for a prefix of its generation, in order.
        for generation, notes in receipt_notes.items():
            self._verify_receipts(generation, notes)
        # 3. The model log replays up to a witnessed checkpoint, with this site's record for every version.
        if self._is_next(records.ModelEntryRecord):
            self._verify_model_log()
        # 4. A shard of the site signed each statement of erasure, and each file is that of its release.
        has_files = bundle_format >= records.FILES_BUNDLE_FORMAT
        if has_files and site.chain is not None:
            for record in self._take_group(records.ErasureRecord):
                add_statement(
                    site, self._records.erasure_statements, verify_statement(site.chain, record.note)
                )
        if bundle_format >= records.OBSERVATIONS_BUNDLE_FORMAT:
            receipts = self._records.receipts
            for record in self._take_group(records.ObservationsRecord):
                receipts.observations = receipts.observations.merge_newer(record.observations)
        checked_positions = verify_files(site, self._take_group(records.ChunkRecord) if has_files else ())
        forks = [verify_evidence(evidence, self._trust) for evidence in self._take_group(ForkEvidence)]
        verdicts = list(itertools.islice(self._take_group(records.VerdictRecord), 2))
        if not self._is_next(None):
            raise VerificationError("bundle-order", "a record is outside its section")
        # 5. The site's auditor sealed exactly these records, with one verdict.
        if not verdicts or verdicts[0].coverage.is_model_log_current:  # Otherwise it may lack a removal.
            self._verify_absent_payloads()
        self._verify_seal(sum(map(len, receipt_notes.values())), len(forks))
        if len(verdicts) != (bundle_format > 1):
            detail = f"a bundle of format {bundle_format} cannot have {len(verdicts)} verdict records"
            raise VerificationError("bundle-verdict", detail)
        verdict = verdicts[0] if verdicts else _create_unknown_verdict()
        assessment = verdict.convert_to_assessment()
        # Step 6 derives these warnings again. Version 0.2.0 wrote that a lifetime cap renews.
        derived_checks = ("budget-exhausted", "successor-log")
        assessment.warnings = [each for each in assessment.warnings if each.check not in derived_checks]
        if not model.copies:
            detail = "the bundle has no model log, so it is unknown which versions used the releases"
            assessment.lags.append(Finding("model-log-missing", detail))
        # 6. The usage records match the site log, and each recovery names the right checkpoint.
        # An unfinished watch of 0.3.0 states that its copy is current beside a version that it has just read.
        is_site_current = verdict.coverage.is_site_log_current and not verdict.lags
        assessment.merge(assess_usage(site, model, is_site_current, set()))
        assessment.merge(assess_recoveries(site, find_first_unstated_generation(site)))
        assessment.merge(assess_kept_entries(site))
        assessment.merge(assess_recoveries(model))
        assessment.merge(assess_forfeits(site, self._records.receipts))
        assessment.merge(assess_conditions(self._records))
        assessment.violations += forks
        if verdicts:
            assessment.require_coverage(verdict.coverage)
        report = build_report(self._records, assessment, verdict.coverage, None, checked_positions)
        return msgspec.structs.replace(
            report, witnessed_at=_read_proven_time(site), model_witnessed_at=_read_proven_time(model)
        )

    def verify_digest(self) -> None:
        """Skip the remaining records, and check that the seal states the digest of the file."""
        for _ in self._groups:
            pass
        if (sealed := self._parse_seal().body.sha256) != (actual := self._digest.hexdigest()):
            raise VerificationError("bundle-sha256", f"sha256 is {actual}, but the seal states {sealed}")

    def _parse_seal(self) -> SignedStatement[records.Seal]:
        try:
            record = decode_canonical(self._last_line[:-1], records.SealRecord)
            return parse_statement(record.note, records.Seal)
        except (FormatError, UpgradeNeededError) as error:  # The bundle's format fixes that of its seal.
            raise VerificationError(
                "bundle-seal", f"the last line is not a seal{_TRUNCATION_HINT}"
            ) from error

    def _verify_generation(self) -> int:
        site = self._records.site
        candidate = site.create_copy()
        candidate.apply_leaves(
            Leaf(bytes(record.entry), record.payload) for record in self._take_group(records.LeafRecord)
        )
        checkpoint = self._take_checkpoint(records.CheckpointRecord)
        generation: int = checkpoint.generation
        if any(earlier >= generation for earlier in site.copies):
            raise VerificationError("bundle-order", f"generation {generation} is repeated or out of order")
        site.verify_candidate(generation, candidate, checkpoint.note.encode())
        site.adopt_candidate(generation, candidate)
        return generation

    def _verify_absent_payloads(self) -> None:
        """In a log format without erasures, a shard drops only the payloads of a removed site."""
        log = self._records.site.newest_copy
        if log is None or not log.absent_indexes or log.state.supports_feature(LogFeature.ERASURE):
            return
        if not (self._records.find_removal() or self._records.erasure_statements):
            detail = f"at index {log.absent_indexes[0]}, the payload is missing"
            raise VerificationError("payload-digest", detail)

    def _verify_receipts(self, generation: int, notes: list[str]) -> None:
        receipts, previous_size = self._records.receipts, -1
        for note in notes:
            if (receipt := receipts.verify_receipt(generation, note)) is None:
                raise VerificationError(
                    "receipt", "the bundle lacks the entries or the shard key of a receipt"
                )
            if receipt.size <= previous_size:
                detail = f"the receipt for size {receipt.size} follows the one for size {previous_size}"
                raise VerificationError("receipt-order", detail)
            receipts.add_receipt(generation, receipt)
            previous_size = receipt.size

    def _verify_model_log(self) -> None:
        model = self._records.model
        candidate = model.create_copy()
        candidate.apply_leaves(
            convert_to_leaf(
                LineageItem(
                    entry=record.entry.encode(),
                    manifest=None if record.manifest is None else record.manifest.encode(),
                    record=None if record.usage_record is None else record.usage_record.encode(),
                    proof=tuple(map(bytes.fromhex, record.proof)),
                )
            )
            for record in self._take_group(records.ModelEntryRecord)
        )
        model.verify_candidate(
            0, candidate, self._take_checkpoint(records.ModelCheckpointRecord).note.encode()
        )
        model.adopt_candidate(0, candidate)

    def _verify_seal(self, receipt_count: int, fork_count: int) -> None:
        log = self._records.site.newest_copy
        if log is None:
            raise VerificationError("entry-count", f"the bundle has no site log{_TRUNCATION_HINT}")
        signed = self._parse_seal()
        auditor_keys = map(parse_verifier_key, log.state.chain.roster.auditor_keys)
        if not self._last_line.endswith(b"\n") or not verify_signatures(signed.note, auditor_keys):
            raise VerificationError("bundle-seal", "no auditor key of the site's roster signed the seal")
        actual = build_seal(self._records, log, receipt_count, fork_count, self._digest.hexdigest())
        for field in records.Seal.__struct_fields__:
            if (sealed_value := getattr(signed.body, field)) != (actual_value := getattr(actual, field)):
                check = field.replace("_", "-") if field.endswith("_count") else f"bundle-{field}"
                raise VerificationError(
                    check, f"{field} is {actual_value}, but the seal states {sealed_value}"
                )

    def _is_next(self, record_type: type | None) -> bool:
        """Return whether the next record has this type; None stands for the end of the records."""
        if self._is_group_taken:
            self._group, self._is_group_taken = next(self._groups, None), False
        return (self._group[0] if self._group else None) is record_type

    def _take_group(self, record_type: type) -> Iterator[Any]:
        """Return the run of records of this type that comes next. Consume it before the next call."""
        if not self._is_next(record_type) or self._group is None:
            return iter(())
        self._is_group_taken = True
        return self._group[1]

    def _take_checkpoint(self, record_type: type) -> Any:
        checkpoints = list(itertools.islice(self._take_group(record_type), 2))
        if len(checkpoints) != 1:
            detail = "a log's entries must end with exactly one checkpoint"
            raise VerificationError("checkpoint-missing", detail + _TRUNCATION_HINT * self._is_next(None))
        return checkpoints[0]

    def _read_blocks(self, file: BinaryIO) -> Iterator[list[Any]]:
        """Yield the records of every line except the last, which is left in `_last_line`."""
        # The block grows with an unfinished line, so that a long line is not copied once for each block.
        while block := file.read(max(BLOCK_SIZE_BYTES, len(self._last_line))):
            data = self._last_line + block
            end = data.rfind(b"\n", 0, -1) + 1
            lines, self._last_line = memoryview(data)[:end], data[end:]
            if len(self._last_line) > records.MAX_LINE_BYTES:
                raise FormatError(f"a line has more than {records.MAX_LINE_BYTES} bytes")
            self._digest.update(lines)
            try:
                decoded = _record_decoder.decode_lines(lines)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                raise FormatError(f"a line is not a record of the bundle: {error}") from error
            if self._handle_payload is not None:
                for record in decoded:
                    if isinstance(record, records.LeafRecord):
                        self._handle_payload(record.payload)
            yield decoded
