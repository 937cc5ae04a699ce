"""Keeps a gate from sending a payload that its owner has erased, or whose retention has ended."""

import itertools
from collections.abc import Callable, Sequence
from typing import Any

from egressgate.errors import UnavailableError
from egressgate.ledger.canonical import MAX_TIMESTAMP
from egressgate.ledger.commands import Erase, SetRetention
from egressgate.ledger.entries import ReleaseEntry, format_command_key
from egressgate.ledger.erasure import ErasurePolicy, combine_erasure_policies
from egressgate.ledger.log_state import Entry, Leaf
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.signedlog.log import SignedLog
from egressgate.signedlog.view import LogView
from egressgate.tlog.note import parse_note


async def find_erased_leaves(log: SignedLog[Any], generation: int, leaves: Sequence[Leaf]) -> list[bool]:
    """Return whether each of `leaves` is erased by its own `generation`, or by a later one.

    Neither sending nor omitting a payload can be undone, so raise while that depends on a disputed date.
    """
    if (flags := _match_confirmed_leaves(log, generation, leaves)) is None:
        await (
            log.request_round()
        )  # For the next attempt, because the site may move to another shard meanwhile.
        raise UnavailableError(
            "a payload's retention may have ended, and the replicas and witnesses have not agreed on the date"
        )
    return flags


async def omit_erased_payloads(log: SignedLog[Any], generation: int, leaves: list[Leaf]) -> list[Leaf]:
    """Raise while an omission depends on an unwitnessed command. A restore could lose it without a trace."""
    flags, store = await find_erased_leaves(log, generation, leaves), log.store
    if any(flags) and (witnessed_size := store.head.witnessed_size) < store.head.size:
        policy = read_erasure_policy(store, store.generation, lambda index, _: index < witnessed_size)
        witnessed_flags = _match_confirmed_leaves(log, generation, leaves, policy)
        if witnessed_flags is None or not all(itertools.compress(witnessed_flags, flags)):
            raise UnavailableError("a command that erases an undelivered payload is not witnessed yet")
    return [Leaf(leaf.entry) if is_erased else leaf for leaf, is_erased in zip(leaves, flags, strict=True)]


def _match_confirmed_leaves(
    log: SignedLog[Any], generation: int, leaves: Sequence[Leaf], newest_policy: ErasurePolicy | None = None
) -> list[bool] | None:
    """Return None if no time is agreed, and some clock ends more retention than the log's time does.

    `newest_policy` replaces the policy of the newest generation.
    """
    store, state = log.store, log.store.state
    if not isinstance(state, SiteLedger):
        return [False] * len(leaves)
    ended_policies = [read_erasure_policy(store, each) for each in range(generation, store.generation)]
    newest_policy = state.erasure_policy if newest_policy is None else newest_policy
    if not (policy := combine_erasure_policies([*ended_policies, newest_policy])):
        return [False] * len(leaves)
    log_seconds = state.time or _read_ended_time(store)
    entries = [state.decode_entry(leaf.entry) for leaf in leaves]

    def match_entries(time_seconds: int) -> list[bool]:
        windows = policy.select_windows(convert_to_date(max(log_seconds, time_seconds)))
        return [
            isinstance(entry, ReleaseEntry)
            and windows.matches_release(entry.get_first_window(), entry.window)
            for entry in entries
        ]

    if (agreed_seconds := log.estimate_time()) is not None:
        return match_entries(agreed_seconds)
    flags = match_entries(log_seconds)
    return flags if flags == match_entries(_find_latest_clock(log)) else None


def _find_latest_clock(log: SignedLog[Any]) -> int:
    """Return the latest time of this replica, and of any cosigner in the last round."""
    times = [int(log.environment.get_time_seconds())]
    if (result := log.get_last_round()) is not None:
        times += result.state.chain.roster.read_cosignatures(parse_note(result.note)).values()
    return min(max(times), MAX_TIMESTAMP)


def _read_ended_time(store: LogView[Any]) -> int:
    """Return the latest time of any generation. A successor log has time 0 until its first period."""
    leaves = (store.read_leaf(each, head.size - 1)[0] for each, head in enumerate(store.heads) if head.size)
    return max((SiteLedger.decode_entry(leaf.entry).time for leaf in leaves), default=0)


def read_erasure_policy(
    store: LogView[Any], generation: int, is_included: Callable[[int, Entry], bool] = lambda *_: True
) -> ErasurePolicy:
    """Apply the commands of `generation` whose index and entry satisfy `is_included`.

    No ledger is stored for an ended generation, whose retention may be shorter than its successor's.
    """
    policy = ErasurePolicy()
    for sequence in itertools.count():
        if (index := store.find_index(generation, format_command_key(sequence))) is None:
            break
        entry = store.state.decode_entry(store.read_leaf(generation, index)[0].entry)
        if isinstance(action := entry.parse_command().action, Erase | SetRetention) and is_included(
            index, entry
        ):
            policy = policy.apply_command(action, entry.time)
    return policy
