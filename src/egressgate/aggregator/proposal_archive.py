"""The operator's copies of its proposals. The services hold them outside any mirrored log."""

from typing import TypeVar

import msgspec
from msgspec.structs import replace

from egressgate.aggregator.config import OperatorConfig
from egressgate.api.targeted_proposals import TargetedProposals
from egressgate.api.vendor import ProposalRequest
from egressgate.errors import InputError, UpgradeNeededError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.service_proposal import ServiceProposal, parse_service_proposal, split_signatures
from egressgate.storage.files import write_file
from egressgate.tlog.note import Note, parse_note

_FORMAT = 1
_PLAN_FILE_NAME = "plan.json"
_TARGETED_FILE_NAME = "targeted-plans.json"
_PAGE_FILE_NAME = "services-{}.json"


class ArchivedServiceProposal(msgspec.Struct, frozen=True, kw_only=True):
    note: str
    replaced_digests: tuple[str, ...] = ()  # `compute_note_digests` of the site's earlier proposals.
    serial: int = 0  # As in `ProposalSerials`, or 0 if it is unknown.
    # What was known at the time of the proposal. A site's log does not show its URLs of the model log.
    changes_roster: bool = False
    site_has_model_log_urls: bool = False

    def parse_proposal(self) -> ServiceProposal:
        return parse_service_proposal(self.note)


def compute_note_digests(note: str) -> set[str]:
    """Return the digest of `note` with each signature alone, because a replay can omit or reorder them."""
    signed = parse_note(note.encode())
    return {compute_digest(Note(signed.text, (line,)).encode()) for line in signed.signatures}


class _ArchiveFile(msgspec.Struct, frozen=True, kw_only=True):
    format: int = _FORMAT


class _PlanProposalFile(_ArchiveFile, frozen=True):
    proposal: ProposalRequest | None = None


class _TargetedFile(_ArchiveFile, frozen=True):
    targeted: TargetedProposals = TargetedProposals()


class _PageFile(_ArchiveFile, frozen=True):
    proposals: dict[int, ArchivedServiceProposal] = {}  # By slot.
    second_signatures: dict[int, str] = {}  # By slot, outside the notes.


Contents = TypeVar("Contents", _PlanProposalFile, _TargetedFile, _PageFile)


class ProposalArchive:
    """A directory inside the registry. Without a `config`, it is always empty."""

    def __init__(self, config: OperatorConfig | None) -> None:
        self._directory = config.registry_directory / "proposals" if config else None

    def read_plan(self) -> ProposalRequest | None:
        return self._read_file(_PLAN_FILE_NAME, _PlanProposalFile).proposal

    def write_plan(self, proposal: ProposalRequest) -> None:
        self._write_file(_PLAN_FILE_NAME, _PlanProposalFile(proposal))

    def read_targeted_plans(self) -> TargetedProposals:
        return self._read_file(_TARGETED_FILE_NAME, _TargetedFile).targeted

    def write_targeted_plans(self, targeted: TargetedProposals) -> None:
        self._write_file(_TARGETED_FILE_NAME, _TargetedFile(targeted))

    def read_page(self, index: int) -> dict[int, ArchivedServiceProposal]:
        page = self._read_file(_PAGE_FILE_NAME.format(index), _PageFile)
        return {
            slot: replace(record, note=record.note + page.second_signatures.get(slot, ""))
            for slot, record in page.proposals.items()
        }

    def write_page(self, index: int, proposals: dict[int, ArchivedServiceProposal]) -> None:
        notes, lines = split_signatures({slot: record.note for slot, record in proposals.items()})
        records = {slot: replace(record, note=notes[slot]) for slot, record in proposals.items()}
        self._write_file(_PAGE_FILE_NAME.format(index), _PageFile(records, lines))

    def list_page_indexes(self) -> list[int]:
        paths = self._directory.glob(_PAGE_FILE_NAME.format("*")) if self._directory else ()
        return sorted(int(text) for path in paths if (text := path.stem.partition("-")[2]).isdecimal())

    def _read_file(self, name: str, file_type: type[Contents]) -> Contents:
        if self._directory is None or not (path := self._directory / name).exists():
            return file_type()
        try:
            if (
                version := msgspec.json.decode(data := path.read_bytes(), type=_ArchiveFile).format
            ) > _FORMAT:
                raise UpgradeNeededError(f"upgrade needed: {path} has format {version}")
            return msgspec.json.decode(data, type=file_type)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"{path} is invalid: {error}; delete it, and propose again") from error

    def _write_file(self, name: str, contents: _ArchiveFile) -> None:
        if self._directory is not None:
            write_file(self._directory / name, msgspec.json.encode(contents))
