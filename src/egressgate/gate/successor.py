"""The gate's side of the start of a successor log."""

from egressgate.api.log import Acknowledgement, Bootstrap
from egressgate.errors import RefusedError, UnavailableError
from egressgate.gate.periods import GateLog
from egressgate.gate.recovery import prepare_successor
from egressgate.gate.withdrawals import read_withdrawals
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.commands import Command
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.log_state import build_genesis_leaf
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.statement import parse_statement
from egressgate.signedlog.draft import Draft
from egressgate.signedlog.log import refuse_invalid_entry
from egressgate.transport.timing import CALL_TIMEOUT_SECONDS


async def start_successor(log: GateLog, bootstrap: Bootstrap) -> Acknowledgement:
    """Start the next generation. Its ledger counts the open period as spent and closes earlier windows."""
    await log.confirm_leadership()
    if log.store.state.roster_notes[: len(bootstrap.roster_notes)] != bootstrap.roster_notes:
        draft = Draft(SiteLedger())
        with refuse_invalid_entry():
            draft.add_leaves([build_genesis_leaf(verify_chain(bootstrap.roster_notes).notes)])
            for command_note, payload in bootstrap.commands:
                draft.add_entry(CommandEntry(time=draft.time_seconds, command=command_note), payload)
        await prepare_successor(log, draft.state.chain)
        _require_undelivered_withdrawals(log, bootstrap)
        await log.start_generation(draft)
    # The forfeited period is the first to open, so the recovery is not finished until it has.
    if not await log.wait_as_leader(lambda: not log.store.state.needs_period(0), CALL_TIMEOUT_SECONDS):
        raise UnavailableError(log.delay_reason or "the successor log has not opened its period yet")
    return await log.acknowledge_leaf(0)


def _require_undelivered_withdrawals(log: GateLog, bootstrap: Bootstrap) -> None:
    """Raise unless `bootstrap` repeats each withdrawal without a receipt, which no merge would ever see."""
    actions = {parse_statement(note, Command).body.action for note, _ in bootstrap.commands}
    for index, withdrawal in read_withdrawals(log).items():
        if index >= log.store.head.delivered_size and withdrawal not in actions:
            raise RefusedError(
                f"the successor omits the undelivered withdrawal in entry {index}; "
                "run `egressgate gate recover` of version 0.3.0 or later"
            )
