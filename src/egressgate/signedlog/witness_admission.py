"""Checks that a witness cosigns this log, before a roster makes releases depend on it.

It is offered the last witnessed checkpoint, which shows it nothing that a restore could abandon.
"""

from typing import Any

from egressgate.errors import AuthorizationError, UnavailableError, VerificationError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.roster import Witness
from egressgate.signedlog.outbound import Outbound, WitnessAttempt
from egressgate.signedlog.store import LogStore
from egressgate.signedlog.witness_signing import describe_status, read_conflict_size
from egressgate.tlog.keys import parse_verifier_key
from egressgate.tlog.merkle import build_consistency_proof
from egressgate.tlog.note import Note, parse_note, parse_signature_lines, verify_signatures

_MAX_ATTEMPT_COUNT = 4  # Attempts can find a missing roster, and twice another size.


class WitnessRefusedError(UnavailableError):
    """The witness answered, and will not cosign this log until its configuration or the roster changes."""


def list_new_witnesses(chain: RosterChain) -> list[Witness]:
    """Return those of the last roster. A mere change of URL is exempt, since another one can correct it.

    A standard witness knows a log only by its key, so each counts as new if that key changes.
    """
    current, roster = chain.rosters[-2:]
    current_keys = {(each.key, each.is_standard) for each in current.witnesses}
    return [
        each
        for each in roster.witnesses
        if (each.key, each.is_standard) not in current_keys
        or (each.is_standard and roster.log_key != current.log_key)
    ]


async def require_cosignature(
    store: LogStore[Any],
    outbound: Outbound,
    next_chain: RosterChain,
    witness: Witness,
    attempt: WitnessAttempt,
) -> None:
    """`next_chain` ends with the owner's roster that names `witness`. The send journal keeps that roster."""
    old_size, log_key = 0, next_chain.roster.log_key
    for _ in range(_MAX_ATTEMPT_COUNT):
        if (stored := store.head.checkpoint) is None or stored.size < old_size:
            raise UnavailableError(f"it holds size {old_size}, beyond the last witnessed checkpoint")
        note = parse_note(stored.note)
        proof = build_consistency_proof(old_size, stored.size, store.get_subtree_reader(stored.generation))
        response = await outbound.send_checkpoint(
            attempt,
            note,
            old_size,
            proof,
            next_chain=next_chain,
            log_key=log_key if witness.is_standard else None,
        )
        if response.status == 200:
            return _verify_cosignature(witness, note, response.body)
        if (size := read_conflict_size(response)) is not None:
            old_size = size
        elif response.status in (403, 404):
            if witness.is_standard:
                raise WitnessRefusedError(
                    f"it does not admit the log: {describe_status(witness, response, log_key)}"
                )
            try:
                await outbound.send_roster(attempt, witness, next_chain)
            except AuthorizationError as error:
                raise WitnessRefusedError(f"it does not admit the log: {error}") from error
        else:
            break
    raise UnavailableError(f"it answered HTTP {response.status}; check that it admits the log's key")


def _verify_cosignature(witness: Witness, note: Note, body: bytes) -> None:
    try:
        cosigned = Note(note.text, parse_signature_lines(body))
        if not verify_signatures(cosigned, [parse_verifier_key(witness.key)]):
            raise WitnessRefusedError(f"it does not have the key {witness.key}")
    except VerificationError as error:  # Such as a proxy's block page.
        raise UnavailableError(f"its reply is no valid cosignature: {error}") from error
