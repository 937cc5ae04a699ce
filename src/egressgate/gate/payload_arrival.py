"""Decides whether a release's receipt shows that its payload arrived (journal/release-states.md).

A shard also signs a receipt without a payload that is erased, past its retention or declined.
"""

import functools
from typing import Literal

from egressgate.ledger.commands import Receipt
from egressgate.ledger.entries import ReleaseEntry
from egressgate.ledger.erasure import ErasurePolicy, combine_erasure_policies
from egressgate.ledger.log_state import Entry, is_payload_omitted
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.roster import MAX_CLOCK_SKEW_SECONDS
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.statement import parse_statement
from egressgate.signedlog.erased_payloads import read_erasure_policy
from egressgate.signedlog.view import LogView


def find_release_status(
    store: LogView[SiteLedger], generation: int, index: int, entry: ReleaseEntry, now_seconds: int
) -> Literal["delivered", "logged", "lost", "unconfirmed"]:
    """Return the status of the witnessed release `entry`."""
    leaf, attempt_id = store.read_leaf(generation, index)
    is_refilled, is_omitted = not attempt_id, is_payload_omitted(leaf)
    policies = [read_erasure_policy(store, each) for each in range(generation, store.generation)]
    # The gate's clock decides whether an inline payload is sent, and the shard's whether a file is stored.
    latest_seconds = now_seconds + MAX_CLOCK_SKEW_SECONDS * bool(entry.file)
    is_erased = _is_erased(entry, [*policies, store.state.erasure_policy], latest_seconds)
    if entry.file and store.is_payload_lost(generation, index):
        # A refill also logs the loss of a file that the shard had received and then erased.
        return "unconfirmed" if is_erased and is_refilled else "lost"
    if index >= store.heads[generation].delivered_size:
        return "unconfirmed" if is_omitted else "logged"
    if not (is_erased or entry.file):
        return "unconfirmed" if is_omitted else "delivered"
    row = store.read_first_receipt(generation, index)
    receipt = parse_statement(row.note, Receipt).body
    if entry.file and isinstance(receipt.declined_start, int) and receipt.declined_start <= index:
        return "unconfirmed"
    if not is_erased:
        return "delivered"

    def may_precede_arrival(command_generation: int, command_index: int, command: Entry) -> bool:
        position = (command_generation, command_index)
        if not is_refilled and position >= row.log_position:
            return False
        # A receipt has the time of its entries, which a file can follow by days.
        max_time = receipt.time + (0 if is_refilled else MAX_CLOCK_SKEW_SECONDS)
        return bool(entry.file) or position < (generation, receipt.size) or command.time <= max_time

    policies = [
        read_erasure_policy(store, each, functools.partial(may_precede_arrival, each))
        for each in range(generation, store.generation + 1)
    ]
    arrival_seconds = receipt.time  # An upper bound.
    if entry.file:
        arrival_seconds = (not is_refilled and _read_entry_time(store, *row.log_position)) or now_seconds
    is_waived = _is_erased(entry, policies, arrival_seconds + MAX_CLOCK_SKEW_SECONDS)
    return "unconfirmed" if is_waived else "delivered"


def _is_erased(entry: ReleaseEntry, policies: list[ErasurePolicy], time_seconds: int) -> bool:
    return any(policies) and (
        combine_erasure_policies(policies)
        .select_windows(convert_to_date(time_seconds))
        .matches_release(entry.get_first_window(), entry.window)
    )


def _read_entry_time(store: LogView[SiteLedger], generation: int, index: int) -> int:
    """Return 0 if the log has no such entry, or if the entry has no time."""
    if generation > store.generation or index >= store.heads[generation].size:
        return 0
    return SiteLedger.decode_entry(store.read_leaf(generation, index)[0].entry).time
