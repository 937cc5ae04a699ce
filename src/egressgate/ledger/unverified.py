"""Reads whose log a roster claims to be, without the cost of verifying any signature."""

from egressgate.ledger.roster import Enrolment, Roster
from egressgate.ledger.statement import parse_statement


def parse_unverified_enrolment(roster_note: str) -> Enrolment:
    """The result may justify a refusal. Only `verify_chain` can justify an acceptance."""
    return parse_statement(parse_statement(roster_note, Roster).body.enrolment, Enrolment).body
