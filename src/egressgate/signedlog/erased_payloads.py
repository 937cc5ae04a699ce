"""Keeps a gate from sending a payload that its owner has erased, or whose retention has ended."""

from collections.abc import Sequence

from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.log_state import Leaf, LogState
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger


def find_erased_leaves(state: LogState, leaves: Sequence[Leaf], agreed_seconds: int | None) -> list[bool]:
    """Return whether the newest `state` erases each of `leaves`, which may be of any generation."""
    if not isinstance(state, SiteLedger) or not state.erasure_policy:
        return [False] * len(leaves)
    windows = state.erasure_policy.select_windows(convert_to_date(max(state.time, agreed_seconds or 0)))
    return [
        isinstance(entry := state.decode_entry(leaf.entry), ReleaseEntry)
        and windows.matches_release(entry.get_first_window(), entry.window)
        for leaf in leaves
    ]


def omit_erased_payloads(state: LogState, leaves: list[Leaf], agreed_seconds: int | None) -> list[Leaf]:
    flags = find_erased_leaves(state, leaves, agreed_seconds)
    return [Leaf(leaf.entry) if is_erased else leaf for leaf, is_erased in zip(leaves, flags, strict=True)]
