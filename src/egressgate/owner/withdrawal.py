"""Logs the owner's withdrawal, and waits for the shard's receipt. `admin/withdrawal.py` completes it."""

import contextlib
from typing import TypeVar

import msgspec

from egressgate.api.commands import LIST_QUERY_NAMES
from egressgate.api.log import Acknowledgement, Empty
from egressgate.errors import ConflictError, InputError, NotFoundError
from egressgate.ledger.commands import Erase, Withdraw
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.archive import CommandCopy
from egressgate.owner.erasure import check_erasure_format
from egressgate.owner.session import LogSession, submit_action, submit_note
from egressgate.owner.stop import fetch_command_base
from egressgate.privacy.plan import decode_plan

Selection = TypeVar("Selection", bound=Withdraw)


def check_selection(selection: Withdraw) -> None:
    try:
        msgspec.convert(msgspec.to_builtins(selection), type(selection))
    except msgspec.ValidationError as error:
        raise InputError(f"invalid withdrawal: {error}") from error
    first_window, last_window = selection.first_window, selection.last_window
    if first_window and last_window and first_window > last_window:
        raise InputError(f"the first window, {first_window}, is after the last, {last_window}")


async def submit_withdrawal(session: LogSession, selection: Withdraw) -> Acknowledgement:
    ledger = await fetch_command_base(session)
    if isinstance(selection, Erase):
        check_erasure_format(ledger.log_format)
    await _check_query_names(session, ledger, selection)
    roster = ledger.chain.roster
    # Finishing a withdrawal that timed out must not need a second detached signature.
    if (copy := _find_repeated_copy(session, ledger, selection)) and not session.signer.find_key(
        roster.owner_key
    ):
        with contextlib.suppress(ConflictError):
            return await submit_note(session, roster.generation, copy.note, log_time=copy.log_time)
    return await submit_action(session, ledger, selection)


def limit_selection(selection: Selection, acknowledgement: Acknowledgement) -> Selection:
    """Return `selection` without the windows after the date of the acknowledged entry."""
    return selection.limit_range(convert_to_date(SiteLedger.decode_entry(acknowledgement.entry).time))


def _find_repeated_copy(session: LogSession, ledger: SiteLedger, selection: Withdraw) -> CommandCopy | None:
    """Return the copy of the newest command, if it has exactly the closed range of `selection`."""
    copies = session.archive.list_commands(ledger.chain.roster.generation, ledger.next_sequence - 1)
    for copy in copies:
        is_logged = copy.log_time > 0 and copy.command.sequence < ledger.next_sequence  # 0 in a bootstrap.
        if is_logged and isinstance(action := copy.command.action, Withdraw):
            logged = limit_selection(action, copy.acknowledgement) if copy.acknowledgement else action
            if logged == selection and logged.last_window is not None:
                return copy
    return None


async def _check_query_names(session: LogSession, ledger: SiteLedger, selection: Withdraw) -> None:
    """Raise for a misspelt name, which would withdraw nothing."""
    plans = [decode_plan(data).queries_by_name for data in (ledger.plan, ledger.next_plan) if data]
    unknown_names = set(selection.queries).difference(ledger.query_bits, *plans)
    if unknown_names and ledger.chain.roster.generation > 0:
        unknown_names -= set((await session.call_endpoint(LIST_QUERY_NAMES, Empty())).names)
    if unknown_names:
        raise NotFoundError(
            f"neither the plan nor any release has the query {', '.join(sorted(unknown_names))}"
        )
