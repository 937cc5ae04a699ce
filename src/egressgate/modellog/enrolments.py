"""Checks the enrolments that the operator stores in the model log's settings."""

import logging
from collections.abc import Iterable

from egressgate.errors import AuthorizationError, EgressGateError
from egressgate.ledger.roster import Enrolment
from egressgate.ledger.statement import parse_statement, select_signature
from egressgate.ledger.vendor_trust import list_vendor_keys
from egressgate.lineage.model_ledger import ModelLedger
from egressgate.signedlog.log import SignedLog

logger = logging.getLogger(__name__)


def is_admitted(log: SignedLog[ModelLedger], enrolment: Enrolment) -> bool:
    """If `revocations.json` lacks the newest vendor key, every key that the log announces counts."""
    chain, revocations = log.store.state.chain, log.environment.get_revocations()
    if revocations.has_newest_key(chain):
        return revocations.is_enrolled(enrolment, chain.enrolment.vendor_key)
    return enrolment.vendor_key in list_vendor_keys(chain)


def select_enrolments(log: SignedLog[ModelLedger], notes: Iterable[str]) -> dict[str, Enrolment]:
    """Return the admitted enrolments, by their note with only the vendor's signature.

    The others are skipped: `notes` come from shards, so a refusal would let one replica block the command.
    """
    enrolments = {}
    for note in notes:
        try:
            enrolment = parse_statement(note, Enrolment).body
            note = select_signature(note, enrolment.vendor_key) or note
            if not is_admitted(log, parse_statement(note, Enrolment).verify_signer(enrolment.vendor_key)):
                raise AuthorizationError(f"this vendor did not enrol {enrolment.origin}")
            enrolments[note] = enrolment
        except EgressGateError as error:
            logger.warning("an enrolment is ignored: %s", error)
    return enrolments
