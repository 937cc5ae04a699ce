"""Gaps and unverifiable records in the send journals, and the owner's signed acknowledgements of them."""

import contextlib
from collections.abc import Sequence
from dataclasses import dataclass

from egressgate.audit.checks.send_journal import JournalState, Range
from egressgate.audit.findings import Assessment, Finding
from egressgate.errors import VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.commands import GapAcknowledgement
from egressgate.ledger.statement import parse_statement


@dataclass(frozen=True, slots=True)
class JournalGaps:
    states: Sequence[JournalState]  # By member ID.
    unjournalled_ranges: list[Range]  # Entries with a receipt, whose delivery no journal records.
    unlogged_urls: Sequence[list[str]] = ()  # By member ID: destinations that only a lost roster approves.

    def _list_gap_counts(self, member_id: int) -> list[tuple[str, int]]:
        state = self.states[member_id]
        gap_counts = [(state.journal_id, state.gap_count)] if state.gap_count else []
        return gap_counts + [(url, 1) for url in self.unlogged_urls[member_id]]

    def _list_unverifiable(self) -> dict[tuple[str, int], Finding]:
        """Return each unverifiable record, by the item of `gap_counts` that acknowledges it."""
        return {
            (compute_digest(finding.detail.encode()), 1): finding
            for member_id, state in enumerate(self.states)
            for finding in name_journal(member_id, state.unverifiable)
        }

    def build_acknowledgement(self, chain: RosterChain, reason: str) -> GapAcknowledgement:
        """Return the statement that covers exactly these gaps. It changes only if they do."""
        gap_counts = [each for index in range(len(self.states)) for each in self._list_gap_counts(index)]
        return GapAcknowledgement(
            origin=chain.enrolment.origin,
            gap_counts=(*gap_counts, *self._list_unverifiable()),
            unjournalled_ranges=tuple(self.unjournalled_ranges),
            reason=reason,
        )

    def assess_gaps(self, chain: RosterChain, notes: list[str]) -> Assessment:
        """Report each gap and unverifiable record. Those of `notes` by the present owner acknowledge it."""
        statements = []
        for note in notes:
            with contextlib.suppress(VerificationError):
                statements.append(
                    parse_statement(note, GapAcknowledgement).verify_signer(chain.roster.owner_key)
                )
        statements = [statement for statement in statements if statement.origin == chain.enrolment.origin]
        gaps = [
            (
                _describe_gap(member_id, state, self.unlogged_urls[member_id]),
                [each for each in statements if set(gap_counts) <= set(each.gap_counts)],
            )
            for member_id, state in enumerate(self.states)
            if (gap_counts := self._list_gap_counts(member_id))
        ] + [
            (
                f"no send journal records the delivery of entries {start} to {end - 1}"
                + f" of generation {generation}" * bool(generation),
                [each for each in statements if _covers_range(each, generation, start, end)],
            )
            for generation, start, end in self.unjournalled_ranges
        ]
        assessment = Assessment()
        findings = [
            (Finding("journal-gap", detail), matches, assessment.warnings) for detail, matches in gaps
        ]
        findings += [
            (finding, [each for each in statements if item in each.gap_counts], assessment.lags)
            for item, finding in self._list_unverifiable().items()
        ]
        for finding, matches, unacknowledged in findings:
            if matches:
                reason = f"the owner's reason: {matches[0].reason}"
                assessment.acknowledged.append(Finding(finding.check, f"{finding.detail}; {reason}"))
            else:
                unacknowledged.append(finding)
        return assessment


def _covers_range(statement: GapAcknowledgement, generation: int, start: int, end: int) -> bool:
    """A later delivery, as after a move, can leave only a part of an acknowledged range unjournalled."""
    return any(
        each[0] == generation and each[1] <= start and end <= each[2]
        for each in statement.unjournalled_ranges
    )


def name_journal(member_id: int, findings: list[Finding]) -> list[Finding]:
    source = f"the send journal of replica {member_id}"
    return [Finding(each.check, f"{source}, {each.detail}") for each in findings]


def list_unlogged_urls(state: JournalState, chain: RosterChain) -> list[str]:
    logged_urls = {member.url.rstrip("/") for roster in chain.rosters for member in roster.witnesses}
    logged_urls.update(url.rstrip("/") for mirror in chain.list_mirrors() for url in mirror.urls)
    return [url for url in state.unlogged_urls if url not in logged_urls]


def _describe_gap(member_id: int, state: JournalState, unlogged_urls: list[str]) -> str:
    urls = ", ".join(unlogged_urls)
    loss = f"has lost records, or was replaced (gap count {state.gap_count})"
    return (
        f"the send journal of replica {member_id} {loss if state.gap_count else 'differs from the log'}"
        + ", or names entries that the gate has lost" * state.has_lost_tree
        + f"; only a roster that the log lacks approves its requests to {urls}" * bool(urls)
    )


def find_unjournalled_ranges(generation: int, delivered_size: int, sent_ranges: list[Range]) -> list[Range]:
    """Return what the disjoint, sorted `sent_ranges` omit of the first `delivered_size` entries."""
    ranges, start = [], 0
    for _, sent_start, sent_end in (sent for sent in sent_ranges if sent[0] == generation):
        ranges.append((generation, start, min(sent_start, delivered_size)))
        start = sent_end
    return [each for each in (*ranges, (generation, start, delivered_size)) if each[1] < each[2]]
