"""Reads how much of the site's log the model versions have used, which a restore may have lost."""

import asyncio
import contextlib
import functools
import logging
import random
from collections.abc import Awaitable, Callable, Collection, Sequence
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from egressgate.api.gate import GET_POLICY, READ_HEAD, HeadRequest
from egressgate.api.log import Empty
from egressgate.api.model_log import READ_LINEAGE, READ_MODEL_HEAD, LineageRequest, ModelHeadRequest
from egressgate.api.recovery import CHARGE_BRANCH, AuditedBranch
from egressgate.api.rosters import ADD_ROSTER, call_with_chain
from egressgate.api.witness import build_listed_head
from egressgate.errors import (
    ActionNeededError,
    AuthorizationError,
    EgressGateError,
    RefusedError,
    UnavailableError,
)
from egressgate.ledger.abandoned_branches import map_final_heads
from egressgate.ledger.chain import RosterChain, RosterNotes, Trust, TrustAnchor, verify_chain
from egressgate.ledger.commands import BranchCharge
from egressgate.ledger.roster import Roster, TreeHead
from egressgate.lineage.site_lineage import SiteLineage
from egressgate.owner.config import AUDITOR_CONFIG_FILE_NAME
from egressgate.owner.recovery.evidence import AuditedCopy, compare_tree, read_checkpoint
from egressgate.owner.recovery.lost_rotation import AuditorRouteConfig
from egressgate.owner.session import LogSession
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.keys import SigningKey, parse_verifier_key
from egressgate.tlog.merkle import EMPTY_ROOT
from egressgate.tlog.note import Note, sign_text
from egressgate.transport.config import load_config, load_signing_key
from egressgate.transport.group_client import GroupClient
from egressgate.transport.http_client import create_outbound_client
from egressgate.transport.rpc import Endpoint
from egressgate.transport.signed import Credentials

_KEY_REMEDY = "give auditor.toml the current auditor's key, which `roster rotate-key auditor` renews"
_HALTED_KEY_REMEDY = (
    "give auditor.toml the current auditor's key, which only a recovered gate can renew. If restored "
    "witnesses lack its roster, have the vendor pass rosters.json to `egressgate vendor confirm-rosters`"
)

logger = logging.getLogger(__name__)

Result = TypeVar("Result")


class _LineageReaderConfig(AuditorRouteConfig, frozen=True, kw_only=True):
    """The keys of the auditor's configuration that a read of the site's usage records needs."""

    trust_file: Path
    key_file: Path


class UnreadUsageError(EgressGateError):
    """The auditor's key is missing, or the model log has refused it."""


class ModelLogReader(NamedTuple):
    anchor: TrustAnchor
    checkpoint: bytes  # The model log's newest.
    roster_notes: RosterNotes  # The site's chain for a request.
    call_endpoint: Callable[[Endpoint[Any, Any], Any], Awaitable[Any]]


class MergedTree(NamedTuple):
    """What versions have used of one generation, and the gate lacks."""

    generation: int
    # The tree is only the vendor's claim, so the auditor's key signs this note, and no key of the site's log.
    note: bytes
    head: TreeHead
    first_lost_size: int  # Of the first version's range that is no prefix of the gate's log.
    shared_head: TreeHead  # Of the range before that.

    @property
    def listed_head(self) -> TreeHead:
        return build_listed_head(self.head.size, bytes.fromhex(self.head.root))


FindMergedTree = Callable[[LogSession, RosterChain, int], Awaitable[MergedTree | None]]


async def find_lost_merged_tree(
    owner_config_file: Path,
    session: LogSession,
    chain: RosterChain,
    generation: int,
    prepared_key_files: Sequence[Path] = (),
) -> MergedTree | None:
    """Return the tree that versions have used, if the gate lacks it in `generation`.

    `prepared_key_files` are the auditor's keys of unfinished rotations, of which `chain` may list one.
    """
    timeout_seconds = max(0.0, session.deadline - asyncio.get_running_loop().time()) / 2
    try:
        fetch_heads = functools.partial(_fetch_merged_heads, chain, generation)
        heads, key = await read_as_auditor(
            owner_config_file, chain, prepared_key_files, timeout_seconds, fetch_heads
        )
    except UnavailableError as error:
        raise UnavailableError(_describe_unread_usage("retry when it answers", error)) from error
    except EgressGateError as error:
        raise UnreadUsageError(_describe_unread_usage(_KEY_REMEDY, error)) from error
    lost_heads = []
    while heads and not (await compare_tree(session, generation, heads[-1])).is_prefix:
        lost_heads.append(heads.pop())
    if not lost_heads:
        return None
    head, shared_head = lost_heads[0], heads[-1] if heads else TreeHead(0, EMPTY_ROOT.hex())
    text = Checkpoint(chain.enrolment.format_origin(generation), head.size, bytes.fromhex(head.root)).encode()
    note = Note(text, (sign_text(text, key),)).encode()
    return MergedTree(generation, note, head, lost_heads[-1].size, shared_head)


async def list_merged_charges(
    find_merged_tree: FindMergedTree,
    session: LogSession,
    audited_copies: Sequence[AuditedCopy],
    accepted_branches: Collection[str],
    chain: RosterChain,
    last_witnessed: TreeHead,
    *,
    is_restored: bool,
) -> list[BranchCharge]:
    """Return the charge with which a successor names a merged tree that audits would otherwise reject.

    `is_restored` means that the gate was restored from `node backup`, and awaits this recovery.
    """
    generation = chain.roster.generation
    try:
        tree = await find_merged_tree(session, chain, generation)
    except UnreadUsageError as error:  # A halted gate can renew no key, and a successor closes every window.
        if is_restored:
            raise ActionNeededError(str(error).replace(_KEY_REMEDY, _HALTED_KEY_REMEDY)) from error
        logger.warning("%s", error)
        return []
    if tree is None:
        return []
    policy = await session.call_endpoint(GET_POLICY, Empty())
    own_head = policy.last_witnessed if policy.ledger.chain.roster.generation == generation else None
    own_size = own_head.size if own_head else 0
    charge = await _build_charge(session, tree, own_size, last_witnessed, audited_copies, accepted_branches)
    return [charge] if charge else []


async def charge_ended_trees(
    find_merged_tree: FindMergedTree,
    session: LogSession,
    audited_copies: Sequence[AuditedCopy],
    accepted_branches: Collection[str],
) -> None:
    """Log each charge of `list_merged_charges` that a successor lacks, because it had not read the usage."""
    ledger = (await session.call_endpoint(GET_POLICY, Empty())).ledger
    for generation, final_head in map_final_heads(ledger.chain).items():
        charged_heads = {each.head for each in ledger.branch_charges if each.generation == generation}
        if not charged_heads or ledger.period is None:  # The successor is of 0.4.0, or began closed.
            continue
        tree = await find_merged_tree(session, ledger.chain, generation)
        if tree is None or tree.listed_head in charged_heads:
            continue
        heads = (await session.call_endpoint(READ_HEAD, HeadRequest(is_linearizable=True))).heads
        own_size = sum(
            read_checkpoint(each.checkpoint).size for each in heads if each.generation == generation
        )
        if charge := await _build_charge(
            session, tree, own_size, final_head, audited_copies, accepted_branches
        ):
            try:
                await session.call_endpoint(
                    CHARGE_BRANCH, AuditedBranch(checkpoint=tree.note, rho=charge.rho)
                )
            except RefusedError as error:  # The model log may still accept a replaced key.
                raise ActionNeededError(
                    f"the merged entries are not charged; {_KEY_REMEDY}: {error}"
                ) from error


async def _build_charge(
    session: LogSession,
    tree: MergedTree,
    own_size: int,
    final_head: TreeHead,
    audited_copies: Sequence[AuditedCopy],
    accepted_branches: Collection[str],
) -> BranchCharge | None:
    """Return None if `final_head` explains `tree` to audits. `own_size` is that of the gate's copy."""
    generation, is_forked = tree.generation, tree.first_lost_size <= own_size
    if not is_forked and tree.head.size <= final_head.size:
        return None
    is_counted = (await compare_tree(session, generation, tree.head)).is_on_shard_branch or any(
        each.generation == generation and each.has_prefix(tree.head) for each in audited_copies
    )
    if not is_counted and tree.head.root not in accepted_branches:
        raise ActionNeededError(describe_merged_tree(tree))
    rho = 0
    if is_forked and not is_counted:  # The forfeit covers only a continuation of the gate's own entries.
        rho = (await compare_tree(session, generation, tree.shared_head, asks_branch_rho=True)).branch_rho
    return BranchCharge(generation=generation, head=tree.listed_head, rho=rho)


def describe_merged_tree(tree: MergedTree) -> str:
    return (
        f"a model version has used {tree.head.size} entries, which are not those of this log. If "
        f"the gate was restored, keep the releaser stopped, and pass --accept-branch {tree.head.root} "
        "to record their loss, which needs a successor log unless one has started. Otherwise the vendor's "
        "claim is false: export an audit as evidence, and pass --skip-model-log"
    )


def _describe_unread_usage(remedy: str, error: EgressGateError) -> str:
    return (
        f"the model log has not shown whether a restore lost merged releases; {remedy}, or pass "
        f"--skip-model-log. The gate can then noise those releases again: {error}"
    )


def _is_listed(key: SigningKey, roster: Roster) -> bool:
    return key.verifier.encode() in roster.auditor_keys


def _select_reader_notes(chain: RosterChain, key: SigningKey) -> RosterNotes:
    """Omit the rosters that have replaced `key`. The model log refuses it if it knows one of them."""
    epochs = [roster.epoch for roster in chain.rosters if _is_listed(key, roster)]
    return chain.notes[: epochs[-1] + 1] if epochs else chain.notes


async def read_as_auditor(
    owner_config_file: Path,
    chain: RosterChain,
    prepared_key_files: Sequence[Path],
    timeout_seconds: float,
    read: Callable[[ModelLogReader], Awaitable[Result]],
) -> tuple[Result, SigningKey]:
    """Return the result of `read`, and the auditor's key that the model log has accepted."""
    config = load_config(owner_config_file.parent / AUDITOR_CONFIG_FILE_NAME, _LineageReaderConfig)
    anchor = load_config(config.trust_file, Trust).model_log
    prepared_keys = map(load_signing_key, prepared_key_files)
    key = next((each for each in prepared_keys if _is_listed(each, chain.roster)), None)
    async with create_outbound_client(config.outbound) as http:
        client = GroupClient(http, config.model_log_urls)
        create_reader = functools.partial(_create_reader, client, anchor, chain, timeout_seconds)
        if key is not None:
            with contextlib.suppress(AuthorizationError):  # No witness may have seen the rotation.
                return await read(await create_reader(key)), key
        key = load_signing_key(config.key_file)
        return await read(await create_reader(key)), key


async def _create_reader(
    client: GroupClient, anchor: TrustAnchor, chain: RosterChain, timeout_seconds: float, key: SigningKey
) -> ModelLogReader:
    head_request = ModelHeadRequest(origin=anchor.origin, is_linearizable=True)
    head = await client.call(READ_MODEL_HEAD, head_request, timeout_seconds)
    log_key = parse_verifier_key(verify_chain(head.roster_notes).verify_anchor(anchor).roster.log_key)
    credentials = Credentials(key, anchor.origin, log_key, random.SystemRandom())
    signed_client = GroupClient(client.http, client.urls, credentials)

    async def call_model_log(endpoint: Endpoint[Any, Any], message: Any) -> Any:
        # The model log signs no reply to `ADD_ROSTER`.
        return await (client if endpoint is ADD_ROSTER else signed_client).call(
            endpoint, message, timeout_seconds
        )

    return ModelLogReader(anchor, head.checkpoint, _select_reader_notes(chain, key), call_model_log)


async def _fetch_merged_heads(chain: RosterChain, generation: int, reader: ModelLogReader) -> list[TreeHead]:
    """Return the distinct ends of the versions' ranges in `generation`, oldest first."""
    anchor, checkpoint, notes, call_model_log = reader
    enrolment, size = chain.enrolment, read_checkpoint(checkpoint).size
    lineage = SiteLineage(model_log=anchor, site_origin=enrolment.origin, slot=enrolment.slot or 0)
    heads: dict[TreeHead, None] = {}
    while lineage.size < size:
        request = LineageRequest(roster_notes=notes, start=lineage.size, end=size)
        page = await call_with_chain(call_model_log, READ_LINEAGE, request, 0, stores_links=False)
        if not page.items:
            raise UnavailableError(f"the model log has not returned its entry {lineage.size}")
        for item in page.items:
            lineage.apply_item(item)
            if (ranges := (lineage.cursor or ())[generation:]) and ranges[0].end:
                heads[TreeHead(ranges[0].end, ranges[0].root)] = None
    lineage.verify_checkpoint(checkpoint)
    return list(heads)
