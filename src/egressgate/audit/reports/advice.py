"""What each finding means and what to do about it, as in the runbooks of `docs/runbooks.md`."""

from dataclasses import dataclass

from egressgate.audit.findings import Finding
from egressgate.audit.reports.report import AuditReport


@dataclass(frozen=True, slots=True)
class Advice:
    problem: str
    action: str
    has_raw_detail: bool = False  # The finding's detail quotes a connection error.


_INCIDENT_ACTION = (
    "Run `egressgate policy pause`, keep the bundle of `egressgate audit --export` and the auditor's state "
    "directory, and block the gate's outbound access until the cause is known."
)
_VENDOR_ACTION = (
    "Keep the bundle of `egressgate audit --export`, which verifies offline, and send it to the vendor. "
    "Run `egressgate policy pause` until the vendor has explained it."
)
_UNREAD_ACTION = (
    "Restore the log's quorum and its path to the witnesses, and audit again. If the gate is halted, run "
    "`egressgate gate recover`. If the log is healthy and this persists, treat it as a violation."
)
_REVIEW_ACTION = "Confirm that the site's owner intended this recovery. Every later audit shows it."
_FORK = Advice("A log signed two different histories, so its keys have misled someone.", _INCIDENT_ACTION)
_WEEKLY_CAP = Advice(
    "A cap has no room for a Sunday's whole run. The daily queries still leave.",
    "No action is needed for privacy. Only the owner can raise the cap, with `egressgate policy set-budget`.",
)

# A key is a check, or a check and the subject of its detail: the party that failed it, or the cap.
_ADVICE = {
    "fork": _FORK,
    "roster-fork": _FORK,
    "unjustified-send": Advice(
        "A gate replica sent a request that the log does not justify.", _INCIDENT_ACTION
    ),
    "replay-different": Advice(
        "A replay found a release whose bytes are not the totals of the day's files plus noise.",
        f"Run `egressgate audit replay` for its window, which gives the reason. {_INCIDENT_ACTION}",
    ),
    "usage": Advice(
        "The vendor's record of what a model used contradicts this site's log.",
        f"{_VENDOR_ACTION} If the gate was ever restored, first run `egressgate gate recover`.",
    ),
    "receipt": Advice("A receipt of the vendor does not match this site's log.", _VENDOR_ACTION),
    "unavailable gate": Advice(
        "The site's gate did not answer, so newer releases may be missing from this report.",
        "Run `egressgate site doctor`, start the gate's replicas, and audit again.",
        has_raw_detail=True,
    ),
    "unavailable model-log": Advice(
        "The vendor's model log did not answer, so newer model versions may have used these releases.",
        "Check the auditor's firewall and proxy, then ask the vendor, and audit again.",
        has_raw_detail=True,
    ),
    "unavailable": Advice(
        "The vendor's aggregator did not answer, so its copy of the log was not compared with the site's.",
        "Check the auditor's firewall and proxy, then ask the vendor. The gate keeps undelivered releases.",
        has_raw_detail=True,
    ),
    "no-quorum gate": Advice(
        "Too few gate replicas are running to confirm that the log is complete. Nothing leaves meanwhile.",
        "Start the missing replicas, all of them if one has rebooted, or replace a lost one.",
        has_raw_detail=True,
    ),
    "no-quorum": Advice(
        "Too few replicas of the vendor's model log are running to confirm that it is complete.",
        "Ask the vendor to restore it, and audit again.",
        has_raw_detail=True,
    ),
    "witness-quorum-unavailable": Advice(
        "Too few witnesses answered to confirm that no entry is hidden.",
        "Check the firewall and proxy, then ask the witnesses' operators, and audit again.",
    ),
    "witness-report": Advice(
        "A witness gave no valid report. The Witnesses table shows which.",
        "Tell its operator. Releases and audits continue while a quorum of witnesses answers.",
        has_raw_detail=True,
    ),
    "site-removed": Advice(
        "The vendor has removed this site, so a further release spends budget and is never merged.",
        "Run `egressgate site close` if the site is still open.",
    ),
    "gates-retired": Advice(
        "The site is closed and its gate does not answer, so the witnesses and the mirror prove its log.",
        "Keep the auditor's state directory. If the gate should still run, start it and audit again.",
    ),
    "journal-unavailable": Advice(
        "A gate replica's record of its outbound requests could not be read, so they were not all checked.",
        "Restart that replica, which `egressgate site doctor` names, and audit again.",
        has_raw_detail=True,
    ),
    "undecided-send": Advice(
        "The log does not justify a request of the gate yet. A restore from a backup may explain it.",
        "Start every gate replica, run `egressgate gate recover`, and audit again. If this persists, treat "
        "it as a violation.",
    ),
    "unverifiable-send": Advice(
        "The log does not justify a request of the gate. Its journal cannot show if a restore is the cause.",
        "If a restore explains it, the owner runs `egressgate policy acknowledge-gap`. Otherwise treat it as "
        "a violation.",
    ),
    "stop-unknown": Advice(
        "The gate did not say whether releases are stopped.",
        "Run `egressgate policy show`, or audit again.",
        has_raw_detail=True,
    ),
    "journal-gap": Advice(
        "Records of outbound requests are missing, as after a disk replacement, and cannot be checked.",
        "If the cause is known, the owner runs `egressgate policy acknowledge-gap`. Otherwise investigate.",
    ),
    "unwitnessed-branch": Advice(
        "A log's replicas signed a second history that too few witnesses cosigned. A restore can cause that.",
        "Ask for the bundle of the audit that saved this file, and whether the log was restored.",
    ),
    "gate-halted": Advice(
        "The gate has lost data, and releases nothing until it is recovered.",
        "Start all its replicas, and run `egressgate gate recover`.",
    ),
    "roster-unlogged": Advice(
        "The owner's key signed a roster that the log lacks, and the vendor accepts the keys in it.",
        "Run `egressgate gate recover`, and review `roster show`. Unless a restore lost that roster or you "
        "cancelled it, the owner's key is stolen: rotate it, and every key that the roster added.",
    ),
    "roster-unlogged model-log": Advice(
        "The vendor's key signed a roster that the model log lacks, and its witnesses hold that roster.",
        "Tell the vendor. Unless a restore lost that roster or the vendor cancelled it, its key is stolen.",
    ),
    "unread-entries": Advice("Log entries exist that no party would serve.", _UNREAD_ACTION),
    "stale-view": Advice("A log serves fewer entries than are known to exist.", _UNREAD_ACTION),
    "unfinished": Advice(
        "The audit has not finished.", "Run it again, with a longer `--timeout`. A watch continues by itself."
    ),
    "upgrade-needed": Advice("This auditor is older than the records.", "Upgrade it, and audit again."),
    "model-log-missing": Advice("The bundle has no model log.", "Ask for an export of a complete audit."),
    "no-verdict": Advice("An older auditor exported this bundle.", "Ask for an export by a current auditor."),
    "successor-log": Advice("The owner started a new log after a loss of data.", _REVIEW_ACTION),
    "roster-override": Advice("The owner replaced a quorum without its consent.", _REVIEW_ACTION),
    "usage-lost": Advice("A model used releases whose entries the site has lost.", _REVIEW_ACTION),
    "forfeit-understated": Advice(
        "A successor log has a new budget inside a period of an earlier log.",
        "Run `egressgate policy pause`, and resume when that period has ended.",
    ),
    "lifetime-understated": Advice(
        "The lifetime cap may not count all that earlier logs spent.",
        "Run `egressgate policy set-budget --lifetime-epsilon` again, less any lost budget that you know of.",
    ),
    "stopped": Advice(
        "Releases are stopped, and the witnessed log does not record that yet.",
        "Restore any missing witnesses, and run `egressgate policy pause` again.",
    ),
    "mirror-behind": Advice(
        "The vendor's aggregator has lost entries that it signed for.",
        "The gate sends them again by itself, unless it has lost them too. Ask the vendor if this persists.",
    ),
    "undelivered": Advice(
        "Releases have waited over an hour for the vendor's receipt.",
        "Check the gate's firewall and proxy, then ask the vendor. The gate keeps retrying by itself.",
    ),
    "budget-exhausted lifetime": Advice(
        "The lifetime cap is spent, so the gate refuses releases in every later period too.",
        "No action is needed for privacy. To release again, the owner raises the cap with "
        "`egressgate policy set-budget --lifetime-epsilon`.",
    ),
    "budget-exhausted weekly": _WEEKLY_CAP,
    "payload-cap-exhausted weekly": _WEEKLY_CAP,
    "budget-exhausted charges": Advice(
        "The lifetime cap has no room for a run until a later period lowers the charges.",
        "No action is needed for privacy. Releases resume by themselves then.",
    ),
    "budget-exhausted": Advice(
        "The period's privacy budget is spent, so the gate refuses releases.",
        "No action is needed for privacy. Only the owner can raise it, with `egressgate policy set-budget`.",
    ),
    "payload-cap-exhausted": Advice(
        "The period's byte cap is reached, so the gate refuses releases.",
        "Check the policy changes for a plan that grew, before the owner raises the cap.",
    ),
    "payload-lost": Advice(
        "No replica and no shard had these payloads any more. They stay charged, and may have left before.",
        "No action is needed for privacy. Later merges exclude them. Check the disks of the gate's replicas.",
    ),
    "erasure-overdue": Advice(
        "A shard has not signed that it removed payloads which the owner erased, or whose retention ended.",
        "Check that the gate and the auditor reach that shard, even a former one. Then ask the vendor. "
        "A shard that was retired never signs, so ask the vendor what became of its disks.",
    ),
    "erasure-unlogged": Advice(
        "A shard has removed payloads in the owner's name, although the log has no such command.",
        "If the gate has lost entries, run `egressgate gate recover`. Otherwise the owner's key or a "
        "replica's may be stolen: replace them, and ask the vendor for another shard.",
    ),
    "still-mergeable": Advice(
        "The site is closed, but the vendor may still train on some of its releases.",
        "Run `egressgate policy withdraw --all`.",
    ),
}
_INVALID_FILE = Advice(
    "The file is truncated, altered, or of another site than the trust file.",
    "Ask for a new export, and check that `--trust` names this site's file.",
)
_MODEL_LOG_VIOLATION = Advice("A record of the vendor's model log does not verify.", _VENDOR_ACTION)
_DEFAULT_VIOLATION = Advice(
    "A record breaks the log's rules, or its signatures do not verify.", _INCIDENT_ACTION
)
_DEFAULT_WARNING = Advice("The audit reported a warning.", "Run `egressgate site doctor`.")


def group_violations(report: AuditReport) -> dict[Advice, list[Finding]]:
    if report.is_file_invalid:
        return {_INVALID_FILE: report.violations}
    return _group_findings(
        report.violations, _ADVICE | {"model-log": _MODEL_LOG_VIOLATION}, _DEFAULT_VIOLATION
    )


def group_warnings(report: AuditReport) -> dict[Advice, list[Finding]]:
    return _group_findings(report.warnings, _ADVICE, _DEFAULT_WARNING)


def _group_findings(
    findings: list[Finding], advice: dict[str, Advice], default: Advice
) -> dict[Advice, list[Finding]]:
    """Group the findings that have one explanation, in the order of their first occurrence."""
    groups: dict[Advice, list[Finding]] = {}
    for finding in findings:
        # A detail starts with its subject. Bundles carry findings as text, so there is no field for it.
        subject = finding.detail.removeprefix("the ").partition(" ")[0].rstrip(":")
        keys = (f"{finding.check} {subject}", finding.check, finding.check.partition("-")[0], subject)
        groups.setdefault(next((advice[key] for key in keys if key in advice), default), []).append(finding)
    return groups
