"""Builds and signs the one record with which a successor log begins, complete and paused."""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from egressgate.api.successor import Predecessor, summarize_branch
from egressgate.errors import RefusedError
from egressgate.ledger.canonical import encode_canonical
from egressgate.ledger.commands import Action, ActivateFormat, SetRetention, StartSuccessor
from egressgate.ledger.formats import LOG_FORMAT
from egressgate.ledger.log_state import compute_payload_digest
from egressgate.ledger.roster import TreeHead
from egressgate.owner.archive import Archive, CommandCopy
from egressgate.owner.recovery.evidence import LostCopy
from egressgate.owner.recovery.forfeit import build_forfeit, compute_earlier_rho_increase
from egressgate.owner.recovery.policy_sources import (
    combine_policies,
    drop_replaced_retention,
    iterate_archived_policies,
    list_differing_settings,
    read_branch_policy,
    split_pending_budget,
)
from egressgate.owner.recovery.unproven_deletions import list_unproven_deletions


class SuccessorDraft(NamedTuple):
    actions: list[tuple[Action, bytes]]  # The first commands' actions and payloads.
    lost_copies: list[CommandCopy]  # The archive's commands that follow the gate's last one.
    differing_settings: tuple[str, ...]

    def list_unacknowledged_types(self) -> tuple[str, ...]:
        """Omit a bootstrap's commands, which have no `log_time` and are not acknowledged one by one."""
        copies = itertools.takewhile(lambda copy: not copy.acknowledgement, reversed(self.lost_copies))
        candidates = [each for copy in copies for each in copy.list_candidates() if each.log_time]
        candidates += list_unproven_deletions(self.lost_copies)
        return tuple(sorted({str(each.command.action.__struct_config__.tag) for each in candidates}))


def draft_successor(
    archive: Archive,
    predecessor: Predecessor,
    generation: int,
    lost_copies: Sequence[LostCopy] = (),
    diverged_sequence: int | None = None,
) -> SuccessorDraft:
    """Return the start of `generation`. It depends on no clock, so detached signatures stay valid.

    From `diverged_sequence` on, the gate has other commands than the archive.
    """
    own_ledger = predecessor.branches[0].ledger
    own_head = TreeHead(own_ledger.size, own_ledger.build_checkpoint().root.hex())
    has_one_history = (
        diverged_sequence is None
        and len(predecessor.branches) == 1
        and all(
            each.copy.has_prefix(own_head)
            for each in lost_copies
            if each.copy.generation == own_ledger.chain.roster.generation
        )
    )
    predecessor = _add_lost_copies(predecessor, lost_copies)
    generations = [archive.list_commands(each) for each in range(generation)]
    policies = [read_branch_policy(branch) for branch in predecessor.branches]
    gate_position = policies[0].position
    if diverged_sequence is not None:
        gate_position = gate_position[0], diverged_sequence
    policies += iterate_archived_policies(generations, gate_position, max(each.log_time for each in policies))
    policy = combine_policies(drop_replaced_retention(policies) if has_one_history else policies)
    if policy.budget is None:
        raise RefusedError(
            f"neither the gate nor the mirror has a budget; restore {archive.directory} from a backup"
        )

    def list_copies(position: tuple[int, int]) -> list[CommandCopy]:
        return [
            copy
            for index, copies in enumerate(generations)
            for copy in copies
            if (index, copy.command.sequence) >= position
        ]

    ledgers, receipted = [branch.ledger for branch in predecessor.branches], predecessor.receipted_ledger
    signed_copies = list_copies(min(receipted.command_position, gate_position) if receipted else (0, 0))
    signed_actions = [each.command.action for copy in signed_copies for each in copy.list_candidates()]
    omitted_rho = _compute_omitted_rho(archive, predecessor)
    budget, next_budget = split_pending_budget(ledgers, policy.budget)
    start = StartSuccessor(
        budget=budget,
        next_budget=next_budget,
        lifetime_cap=policy.lifetime_cap,
        plan_sha256=compute_payload_digest(policy.plan or b""),
        is_closed=policy.is_closed or bool(archive.list_lost_closure_files(ledgers[0])),
        forfeit=build_forfeit(
            ledgers,
            receipted,
            predecessor.later_actions + signed_actions,
            omitted_rho,
            predecessor.branch_charges,
            predecessor.lost_branch_count,
        ),
    )
    # A merge sees only ordinary withdrawals, so the statement does not hold them itself.
    withdrawals = sorted(policy.withdrawals, key=encode_canonical)
    actions: list[tuple[Action, bytes]] = [
        (ActivateFormat(format=LOG_FORMAT), b""),
        (start, policy.plan or b""),
        *((withdrawal, b"") for withdrawal in withdrawals),
    ]
    if policy.retention_days is not None:
        actions.append((SetRetention(days=policy.retention_days), b""))
        actions += [
            (SetRetention(days=rule.days, last_window=rule.last_window), b"")
            for rule in policy.earlier_retention.retention_rules
            if rule.days < policy.retention_days
        ]
    if policy.replay_key and policy.replay_key.public_key and not start.is_closed:
        actions.append((policy.replay_key, b""))
    return SuccessorDraft(actions, list_copies(gate_position), list_differing_settings(policies))


def _add_lost_copies(predecessor: Predecessor, lost_copies: Sequence[LostCopy]) -> Predecessor:
    """The auditor's copy counts as a shard's conflicting branch does, unless a successor has replaced it."""
    own_generation = predecessor.branches[0].ledger.chain.roster.generation
    copies = [each.copy for each in lost_copies if each.copy.generation >= own_generation]
    min_time = predecessor.receipted_ledger.time if predecessor.receipted_ledger else 0
    later_entries = (
        entry
        for copy in copies
        for entry in copy.list_command_entries()
        if entry.time >= min_time or copy.generation > own_generation
    )
    return replace(
        predecessor,
        branches=predecessor.branches
        + [summarize_branch(copy.ledger, copy.list_command_entries()) for copy in copies],
        later_actions=predecessor.later_actions + [entry.parse_command().action for entry in later_entries],
        branch_charges=predecessor.branch_charges + [each.charge for each in lost_copies if each.charge],
    )


def _compute_omitted_rho(archive: Archive, predecessor: Predecessor) -> int:
    """Return the known spend that neither the receipted state nor the periods after it count."""
    if (receipted := predecessor.receipted_ledger) is None:
        return 0
    actions = [
        each.command.action
        for copy in archive.list_commands(*receipted.command_position)
        for each in copy.list_candidates()
    ]
    for ledger in (branch.ledger for branch in predecessor.branches):
        if ledger.lifetime_cap and ledger.chain.roster.origin == receipted.chain.roster.origin:
            actions.append(ledger.lifetime_cap)
    return compute_earlier_rho_increase(receipted, actions)
