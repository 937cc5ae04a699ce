"""Asks a log's witnesses what they have cosigned, which exposes forks and entries that the copy lacks."""

import statistics
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from egressgate.api.witness import ADD_CHECKPOINT_PATH, REPORT_LOG, LogQuery, LogReport
from egressgate.audit.checks.log_copy import LogCopy, LogHistory
from egressgate.audit.findings import Assessment, Finding, View
from egressgate.audit.fork_evidence import ForkError, read_checkpoint, verify_log_signatures
from egressgate.audit.sources.follower import LogFollower
from egressgate.audit.sources.peers import Peers, record_failure
from egressgate.audit.store import AuditStore
from egressgate.errors import UnavailableError, UpgradeNeededError, VerificationError
from egressgate.ledger.abandoned_branches import find_fork_epoch, intersects_every_quorum
from egressgate.ledger.chain import RosterChain, verify_chain
from egressgate.ledger.roster import Roster, Witness
from egressgate.tlog.keys import VerifierKey, parse_verifier_key
from egressgate.tlog.note import Note, parse_note, parse_signature_lines, select_signatures, verify_signatures
from egressgate.tlog.witness_protocol import SIZE_CONTENT_TYPE, AddCheckpoint, parse_size_conflict
from egressgate.transport.call_history import Candidate
from egressgate.transport.calls import Answers, Attempt, run_call
from egressgate.transport.interfaces import HttpClient, Request
from egressgate.transport.rpc import call_endpoint
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS, STRAGGLER_SECONDS


@dataclass(frozen=True, slots=True)
class WitnessReports:
    """The replies of one roster's witnesses, or the reason for each missing reply. Nothing is verified."""

    roster: Roster
    replies: list[LogReport | int | str]  # A standard witness that holds another tree states only its size.

    def find_claimed_size(self) -> int:
        """Return the size from which the copy covers the claims of enough standard witnesses for a quorum."""
        sizes = {
            parse_verifier_key(witness.key): reply if isinstance(reply, int) else 0
            for witness, reply in zip(self.roster.witnesses, self.replies, strict=True)
            if not isinstance(reply, str)
        }
        for size in sorted(sizes.values()):
            if self.roster.has_witness_quorum([key for key in sizes if sizes[key] <= size]):
                return size
        return 0

    def merge_cosignatures(self, note_bytes: bytes) -> bytes:
        """Add each witness's own cosignature of the same checkpoint, so that the note can show a quorum."""
        note = parse_note(note_bytes)
        for key, reply in zip(self.roster.list_witness_keys(), self.replies, strict=True):
            if isinstance(reply, LogReport) and reply.checkpoint and reply.checkpoint.startswith(note.text):
                with suppress(VerificationError):
                    lines = select_signatures(parse_note(reply.checkpoint).signatures, [key])
                    verify_signatures(Note(note.text, lines), [key])
                    note = note.add_signatures(lines)
        return note.encode()

    def find_largest_claim(self) -> int:
        return max((reply for reply in self.replies if isinstance(reply, int)), default=0)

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
    asked_rosters: list[Roster] = []
    while history.chain is not None and (roster := history.chain.roster) not in asked_rosters:
        asked_rosters.append(roster)
        log = history.copies.get(roster.generation)
        replies = await _fetch_reports(peers, roster, log, known_reports or {}, get_url, timeout_seconds)
        reports = WitnessReports(roster, replies)
        stale_keys = _find_stale_keys(reports, history)
        for index, (key, reply) in enumerate(zip(roster.list_witness_keys(), replies, strict=True)):
            if isinstance(reply, LogReport) and key in stale_keys:
                if log is not None and history.chain.notes == reply.roster_notes:  # From an earlier report.
                    history.chain = log.state.chain
            elif isinstance(reply, LogReport) and reply.roster_notes:
                try:
                    chain = verify_chain(reply.roster_notes).verify_anchor(history.anchor)
                    if not _has_diverged(reply, history.chain):  # Its checkpoint may still prove a fork.
                        history.add_chain(chain)
                except (VerificationError, UpgradeNeededError) as error:
                    replies[index] = f"its roster chain is invalid: {error}"
    return reports


def _find_stale_keys(reports: WitnessReports, history: LogHistory[Any]) -> set[VerifierKey]:
    """Return the keys of a minority of witnesses that holds a branch which the copy has abandoned."""
    roster, log = reports.roster, history.newest_copy
    differing_keys, stale_keys, refuted_keys, ahead_keys = set(), set(), set(), set()
    if log is None or log.state.chain.roster.generation != roster.generation:
        return set()
    for key, reply in zip(roster.list_witness_keys(), reports.replies, strict=True):
        if isinstance(reply, LogReport) and reply.roster_notes:
            with suppress(VerificationError, UpgradeNeededError):  # The report is then invalid.
                notes, note = reply.roster_notes, reply.checkpoint
                is_prefix = not note or history.has_checkpoint(roster.generation, read_checkpoint(note))
                if not is_prefix or notes != log.state.roster_notes[: len(notes)]:
                    chain = verify_chain(notes).verify_anchor(history.anchor)
                    if note:
                        verify_log_signatures(chain, note)
                    differing_keys.add(key)
                    is_larger = bool(note and read_checkpoint(note).size > log.size)
                    if log.has_abandoned(key, chain, note):
                        stale_keys.add(key)
                        if not (is_prefix or is_larger):
                            refuted_keys.add(key)
                    elif is_larger and not _has_diverged(reply, log.state.chain):
                        ahead_keys.add(key)
    if not intersects_every_quorum(roster, differing_keys):
        return stale_keys
    # A larger tree may extend the copy, so it is no evidence for a tree that the copy refutes.
    return set() if intersects_every_quorum(roster, differing_keys - ahead_keys) else refuted_keys


def _has_diverged(report: LogReport, chain: RosterChain | None) -> bool:
    return chain is not None and find_fork_epoch(chain.notes, report.roster_notes) is not None


async def _resubmit_checkpoint(
    http: HttpClient, attempt: Attempt[str], key: VerifierKey, log: LogCopy[Any] | None
) -> LogReport | int:
    """Ask a standard witness, which has no reports. It cosigns the copy's tree only if that is its newest."""
    if log is None:
        raise UnavailableError("no checkpoint of the newest generation is verified yet")
    request = Request("POST", ADD_CHECKPOINT_PATH, AddCheckpoint(log.size, [], log.checkpoint).encode())
    response = await http.send_request(attempt.target, request, attempt.timeout_seconds)
    has_size = response.headers.get("content-type", "").startswith(SIZE_CONTENT_TYPE)
    if response.status == 409 and has_size and (size := parse_size_conflict(response.body)) != log.size:
        return size
    if response.status != 200:
        raise UnavailableError(f"it answered HTTP {response.status} to the verified checkpoint")
    note, lines = parse_note(log.checkpoint), select_signatures(parse_signature_lines(response.body), [key])
    if not verify_signatures(Note(note.text, lines), [key]):
        raise UnavailableError("its reply has no cosignature of its key")
    return LogReport(roster_notes=(), checkpoint=note.add_signatures(lines).encode())


async def _fetch_reports(
    peers: Peers,
    roster: Roster,
    log: LogCopy[Any] | None,
    known: Mapping[Witness, LogReport],
    get_url: Callable[[Witness], str],
    timeout_seconds: float,
) -> list[LogReport | int | str]:
    urls = {witness: get_url(witness) for witness in roster.witnesses}
    witnesses = {url: witness for witness, url in urls.items() if witness not in known}

    async def fetch_report(attempt: Attempt[str]) -> LogReport | int:
        http, key = attempt.bind_client(peers.outbound_http), witnesses[attempt.target].key
        if witnesses[attempt.target].is_standard:
            return await _resubmit_checkpoint(http, attempt, parse_verifier_key(key), log)
        credentials = peers.create_credentials(parse_verifier_key(key).name, key)
        query = LogQuery(origin=roster.origin)
        return await call_endpoint(
            http, attempt.target, REPORT_LOG, query, attempt.timeout_seconds, credentials
        )

    def is_enough(answers: Answers[str, LogReport | int]) -> bool:
        settled = (each for each, url in urls.items() if url in answers.replies or url not in witnesses)
        has_quorum = roster.has_witness_quorum([parse_verifier_key(each.key) for each in settled])
        return has_quorum and bool(answers.replies)  # A known quorum spares no other witness its request.

    answers = await run_call(
        peers.history,
        [Candidate(url) for url in witnesses],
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
        known.get(witness)
        or answers.replies.get(urls[witness], str(answers.errors.get(urls[witness], "no reply")))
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
    log, diverged_keys = follower.history.newest_copy, []
    stale_keys = _find_stale_keys(reports, follower.history)
    for witness, reply in zip(roster.witnesses, reports.replies, strict=True):
        key = parse_verifier_key(witness.key)
        detail = reply if isinstance(reply, str) else "its checkpoint conflicts with the verified log"
        if isinstance(reply, LogReport) and key in stale_keys:
            detail = "it holds entries that no quorum witnessed, and that the log has abandoned"
            checkpoint = read_checkpoint(reply.checkpoint) if reply.checkpoint else None
            if checkpoint is not None and follower.history.has_checkpoint(roster.generation, checkpoint):
                sizes[key] = checkpoint.size
        elif isinstance(reply, LogReport):
            with record_failure(assessment, key.name, store):
                try:
                    if note := reply.checkpoint:
                        follower.add_cosignature(roster.generation, note, key)
                        if not follower.history.has_checkpoint(roster.generation, read_checkpoint(note)):
                            note = reports.merge_cosignatures(note)
                    sizes[key] = follower.compare_checkpoint(roster.generation, note).size if note else 0
                except ForkError:
                    raise
                except VerificationError as error:
                    # The log did not sign it, so this is the one faulty witness that the quorum tolerates.
                    detail = f"its checkpoint is invalid: {error}"
            if _has_diverged(reply, follower.history.chain):
                detail = "its roster chain diverges from that of the log"
                sizes.pop(key, None)
            if log is not None and _has_diverged(reply, log.state.chain):
                diverged_keys.append(key)
        elif isinstance(reply, int):
            detail = f"it states that the log has {reply} entries"
            if reply <= follower.history.get_size(roster.generation):
                sizes[key] = reply
        if key in sizes:
            assessment.views.append(View(log=log_name, role="witness", name=key.name, size=sizes[key]))
            continue
        assessment.views.append(View(log=log_name, role="witness", name=key.name, detail=detail))
        assessment.warnings.append(Finding("witness-report", f"{log_name} log, {key.name}: {detail}"))

    # Fewer witnesses may hold a roster that the owner signed, and that the log lost before it was witnessed.
    if roster.has_witness_quorum(diverged_keys):
        detail = (
            f"a witness quorum holds a roster chain that diverges from that of the verified {log_name} log"
        )
        assessment.violations.append(Finding("roster-fork", detail))
    if not roster.has_witness_quorum(list(sizes)):
        detail = f"no witness quorum reported on the {log_name} log, so it may have more entries"
        assessment.lags.append(Finding("witness-quorum-unavailable", detail))
    return assessment
