"""Keeps a gate from sending a payload that its owner has erased, or whose retention has ended."""

import itertools
from collections.abc import Sequence
from typing import Any

from egressgate.ledger.commands import Erase, SetRetention
from egressgate.ledger.entries import ReleaseEntry, format_command_key
from egressgate.ledger.erasure import ErasurePolicy, combine_erasure_policies
from egressgate.ledger.log_state import Leaf
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.signedlog.log import SignedLog
from egressgate.signedlog.view import LogView


def find_erased_leaves(log: SignedLog[Any], generation: int, leaves: Sequence[Leaf]) -> list[bool]:
    """Return whether each of `leaves` is erased by its own `generation`, or by a later one."""
    store, state = log.store, log.store.state
    if not isinstance(state, SiteLedger):
        return [False] * len(leaves)
    ended_policies = [_read_ended_policy(store, each) for each in range(generation, store.generation)]
    today = convert_to_date(max(state.time or _read_ended_time(store), log.estimate_time() or 0))
    if not (
        windows := combine_erasure_policies([*ended_policies, state.erasure_policy]).select_windows(today)
    ):
        return [False] * len(leaves)
    return [
        isinstance(entry := state.decode_entry(leaf.entry), ReleaseEntry)
        and windows.matches_release(entry.get_first_window(), entry.window)
        for leaf in leaves
    ]


def omit_erased_payloads(log: SignedLog[Any], generation: int, leaves: list[Leaf]) -> list[Leaf]:
    flags = find_erased_leaves(log, generation, leaves)
    return [Leaf(leaf.entry) if is_erased else leaf for leaf, is_erased in zip(leaves, flags, strict=True)]


def _read_ended_time(store: LogView[Any]) -> int:
    """Return the latest time of any generation. A successor log has time 0 until its first period."""
    leaves = (store.read_leaf(each, head.size - 1)[0] for each, head in enumerate(store.heads) if head.size)
    return max((SiteLedger.decode_entry(leaf.entry).time for leaf in leaves), default=0)


def _read_ended_policy(store: LogView[Any], generation: int) -> ErasurePolicy:
    """No ledger is stored for an ended generation, whose retention may be shorter than its successor's."""
    policy = ErasurePolicy()
    for sequence in itertools.count():
        if (index := store.find_index(generation, format_command_key(sequence))) is None:
            break
        entry = store.state.decode_entry(store.read_leaf(generation, index)[0].entry)
        if isinstance(action := entry.parse_command().action, Erase | SetRetention):
            policy = policy.apply_command(action, entry.time)
    return policy
