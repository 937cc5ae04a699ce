"""The first commands of a successor log, for tests that have no owner's archive."""

from egressgate.ledger.commands import Action, ActivateFormat, StartSuccessor
from egressgate.ledger.formats import LOG_FORMAT
from egressgate.ledger.log_state import compute_payload_digest
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.recovery.forfeit import build_forfeit
from tests.support.site_log import SiteLogBuilder


def build_start(ledger: SiteLedger, *lost_actions: Action) -> StartSuccessor:
    """Return the start of a successor with the policy of `ledger`, all of which has a receipt."""
    return StartSuccessor(
        budget=ledger.budget,
        next_budget=ledger.next_budget,
        lifetime_cap=ledger.lifetime_cap,
        plan_sha256=compute_payload_digest(ledger.plan or b""),
        is_closed=ledger.is_closed,
        forfeit=build_forfeit(ledger, ledger if ledger.period else None, lost_actions),
    )


def list_opening_actions(start: StartSuccessor, plan: bytes | None) -> list[tuple[Action, bytes]]:
    return [(ActivateFormat(format=LOG_FORMAT), b""), (start, plan or b"")]


def begin_successor(log: SiteLogBuilder, start: StartSuccessor) -> None:
    """Replace `log` with a successor that has its plan, and no period yet."""
    plan = log.ledger.plan
    log.start_successor()
    for action, payload in list_opening_actions(start, plan):
        log.append_command(action, payload)
