"""Keeps the findings that only a closed site's gate can show, for the audits after it is retired.

A closed log admits no release, so the witnesses and the mirror prove all the rest.
"""

import msgspec

from egressgate.audit.checks.log_copy import Position
from egressgate.audit.findings import Assessment, Finding
from egressgate.audit.store import AuditStore

_LASTING_LAG_CHECKS = ("gate-halted", "undecided-send")


class _FinalFindings(msgspec.Struct):
    position: Position  # Of the site log, at the last audit with a quorum of the gate.
    assessment: Assessment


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
        lacks_journal = any(each.check == "journal-unavailable" for each in findings.warnings)
        if is_complete and not (lacks_journal and final and final.position == position):
            lasting.merge(Assessment(warnings=findings.warnings, acknowledged=findings.acknowledged))
            final = _FinalFindings(position, lasting)
        elif final is not None:
            final.assessment.merge(lasting)
        if final != self._load_findings():
            self._store.replace_record("gate-findings", 0, 0, msgspec.msgpack.encode(final))

    def restore_findings(self, generation: int) -> Assessment | None:
        """Return None unless an audit was complete after the closure of `generation`."""
        if (final := self._load_findings()) is None or final.position[0] != generation:
            return None
        detail = (
            "the site is closed and no gate replica answers; the findings on its send journals are those of "
            f"the last complete audit, at {final.position[1]} entries"
        )
        final.assessment.warnings.append(Finding("gates-retired", detail))
        return final.assessment

    def _load_findings(self) -> _FinalFindings | None:
        for _, _, data in self._store.list_records("gate-findings"):
            try:
                return msgspec.msgpack.decode(data, type=_FinalFindings)
            except msgspec.DecodeError as error:
                raise self._store.create_corruption_error(error) from error
        return None
