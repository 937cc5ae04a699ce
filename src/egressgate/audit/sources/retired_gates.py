"""Keeps the findings that only a closed site's gate can show, for the audits after it is retired.

A closed log admits no release, so the witnesses and the mirror prove all the rest.
"""

import msgspec

from egressgate.audit.checks.log_copy import Position
from egressgate.audit.findings import Assessment, Finding
from egressgate.audit.sources.journal_reader import JournalReader
from egressgate.audit.store import AuditStore
from egressgate.ledger.chain import RosterChain

_LASTING_LAG_CHECKS = ("gate-halted", "undecided-send")


class _FinalFindings(msgspec.Struct):
    position: Position  # Of the site log, at the last audit with a quorum of the gate.
    assessment: Assessment


def _lacks_journal(findings: Assessment) -> bool:
    return any(each.check == "journal-unavailable" for each in findings.warnings)


class GateFindings:
    def __init__(self, store: AuditStore) -> None:
        self._store = store

    def store_findings(self, position: Position, findings: Assessment, *, is_complete: bool) -> None:
        """Only a complete audit removes a finding, so stopping the gate never improves a verdict."""
        final = self._load_findings()
        lasting = Assessment(
            violations=findings.violations,
            lags=[each for each in findings.lags if each.check in _LASTING_LAG_CHECKS],
        )
        if is_complete and not (_lacks_journal(findings) and final and final.position == position):
            lasting.merge(Assessment(warnings=findings.warnings, acknowledged=findings.acknowledged))
            final = _FinalFindings(position, lasting)
        elif final is not None:
            final.assessment.merge(lasting)
        if final != self._load_findings():
            self._store.replace_record("gate-findings", 0, 0, msgspec.msgpack.encode(final))

    def has_findings(self, generation: int) -> bool:
        """Return whether an audit was complete after the closure of `generation`."""
        return (final := self._load_findings()) is not None and final.position[0] == generation

    def restore_findings(self, chain: RosterChain, journals: JournalReader) -> Assessment | None:
        """Return None unless `has_findings`. Gaps are judged again, with any later acknowledgement."""
        if (final := self._load_findings()) is None or final.position[0] != chain.roster.generation:
            return None
        stored = final.assessment
        findings = Assessment(
            violations=stored.violations,
            lags=stored.lags,
            warnings=[each for each in stored.warnings if each.check != "journal-gap"],
        )
        findings.merge(
            journals.assess_stored_journals(chain, None if _lacks_journal(stored) else final.position)
        )
        detail = (
            "the site is closed and no gate replica answers; the findings on its send journals are those of "
            f"the last complete audit, at {final.position[1]} entries"
        )
        findings.warnings.append(Finding("gates-retired", detail))
        return findings

    def _load_findings(self) -> _FinalFindings | None:
        for _, _, data in self._store.list_records("gate-findings"):
            try:
                return msgspec.msgpack.decode(data, type=_FinalFindings)
            except msgspec.DecodeError as error:
                raise self._store.create_corruption_error(error) from error
        return None
