"""Asks a log's witnesses what they have cosigned, which exposes forks and entries that the copy lacks."""

import statistics
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from egressgate.api.witness import REPORT_LOG, LogQuery, LogReport
from egressgate.audit.checks.fork_evidence import ForkError
from egressgate.audit.findings import Assessment, Finding, View
from egressgate.audit.sources.follower import LogFollower
from egressgate.audit.sources.peers import Peers, record_failure
from egressgate.audit.store import AuditStore
from egressgate.errors import UpgradeNeededError, VerificationError
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.roster import Roster, Witness
from egressgate.tlog.keys import VerifierKey, parse_verifier_key
from egressgate.tlog.note import parse_note, verify_signatures
from egressgate.transport.call_history import Candidate
from egressgate.transport.calls import Answers, Attempt, run_call
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, STRAGGLER_SECONDS


@dataclass(frozen=True, slots=True)
class WitnessReports:
    """The replies of one roster's witnesses, or the reason for each missing reply. Nothing is verified."""

    roster: Roster
    replies: list[LogReport | str]

    def find_median_time(self) -> int | None:
        """Return the median time of the reports' valid cosignatures, which one faulty witness cannot set."""
        times: list[int] = []
        for witness, reply in zip(self.roster.witnesses, self.replies, strict=True):
            if isinstance(reply, LogReport) and reply.checkpoint:
                with suppress(VerificationError):
                    keys = [parse_verifier_key(witness.key)]
                    times += verify_signatures(parse_note(reply.checkpoint), keys).values()
        return statistics.median_high(times) if times else None


async def read_witnesses(
    peers: Peers,
    follower: LogFollower[Any],
    timeout_seconds: float,
    known_reports: Mapping[Witness, LogReport] | None = None,
    get_url: Callable[[Witness], str] = lambda witness: witness.url,
) -> WitnessReports | None:
    """Ask the newest roster's witnesses that have no known report. Ask again if they know a newer roster."""
    history, reports = follower.history, None
    # A chain is bounded, and each further iteration has a longer one.
    while history.chain is not None and (reports is None or reports.roster != history.chain.roster):
        roster = history.chain.roster
        replies = await _fetch_reports(peers, roster, known_reports or {}, get_url, timeout_seconds)
        reports = WitnessReports(roster, replies)
        for index, reply in enumerate(replies):
            if isinstance(reply, LogReport) and reply.roster_notes:
                try:
                    history.add_chain(verify_chain(reply.roster_notes))
                except (VerificationError, UpgradeNeededError) as error:
                    replies[index] = f"its roster chain is invalid: {error}"
    return reports


async def _fetch_reports(
    peers: Peers,
    roster: Roster,
    known: Mapping[Witness, LogReport],
    get_url: Callable[[Witness], str],
    timeout_seconds: float,
) -> list[LogReport | str]:
    urls = {witness: get_url(witness) for witness in roster.witnesses}
    keys = {
        url: witness.key for witness, url in urls.items() if not witness.is_standard and witness not in known
    }

    async def fetch_report(attempt: Attempt[str]) -> LogReport:
        http, key = attempt.bind_client(peers.outbound_http), keys[attempt.target]
        credentials = peers.create_credentials(parse_verifier_key(key).name, key)
        query = LogQuery(origin=roster.origin)
        return await call_endpoint(
            http, attempt.target, REPORT_LOG, query, attempt.timeout_seconds, credentials
        )

    def is_enough(answers: Answers[str, LogReport]) -> bool:
        settled = (each for each, url in urls.items() if url in answers.replies or url not in keys)
        has_quorum = roster.has_witness_quorum([parse_verifier_key(each.key) for each in settled])
        return has_quorum and bool(answers.replies)  # A known quorum spares no other witness its request.

    answers = await run_call(
        peers.history,
        [Candidate(url) for url in keys],
        fetch_report,
        min(timeout_seconds, CALL_TIMEOUT_SECONDS),
        max_timeout_seconds=timeout_seconds,
        needed_count=max(1, roster.witness_threshold - len(known)),
        is_enough=is_enough,
        fan_out="all",
        fails_fast=True,
        straggler_seconds=STRAGGLER_SECONDS,
    )
    return [
        "a standard witness has no endpoint for signed reports"
        if witness.is_standard
        else known.get(witness)
        or answers.replies.get(urls[witness])
        or str(answers.errors.get(urls[witness], "no reply"))
        for witness in roster.witnesses
    ]


def compare_witnesses(
    reports: WitnessReports | None, follower: LogFollower[Any], store: AuditStore
) -> Assessment:
    """Compare each report with the copy. `follower` keeps any signed checkpoint that is beyond it."""
    assessment = Assessment()
    if reports is None:
        return assessment
    roster, log_name = reports.roster, follower.history.name
    sizes: dict[VerifierKey, int] = {}
    for witness, reply in zip(roster.witnesses, reports.replies, strict=True):
        key = parse_verifier_key(witness.key)
        detail = reply if isinstance(reply, str) else "its checkpoint conflicts with the verified log"
        if isinstance(reply, LogReport):
            with record_failure(assessment, key.name, store):
                try:
                    if note := reply.checkpoint:
                        follower.add_cosignature(roster.generation, note, key)
                    sizes[key] = follower.compare_checkpoint(roster.generation, note).size if note else 0
                except ForkError:
                    raise
                except VerificationError as error:
                    # The log did not sign it, so this is the one faulty witness that the quorum tolerates.
                    detail = f"its checkpoint is invalid: {error}"
        if key in sizes:
            assessment.views.append(View(log=log_name, role="witness", name=key.name, size=sizes[key]))
            continue
        assessment.views.append(View(log=log_name, role="witness", name=key.name, detail=detail))
        if not witness.is_standard:
            assessment.warnings.append(Finding("witness-report", f"{log_name} log, {key.name}: {detail}"))

    standard_keys = [parse_verifier_key(witness.key) for witness in roster.witnesses if witness.is_standard]
    if not roster.has_witness_quorum([*sizes, *standard_keys]):
        detail = f"no witness quorum reported on the {log_name} log, so it may have more entries"
        assessment.lags.append(Finding("witness-quorum-unavailable", detail))
    return assessment
