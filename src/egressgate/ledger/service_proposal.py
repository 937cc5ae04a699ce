"""The vendor's proposal of another shard, other witnesses or other URLs, and its effect on a roster."""

import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Annotated

import msgspec
from msgspec.structs import replace

from egressgate.errors import VerificationError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.roster import MAX_WITNESS_COUNT, Enrolment, Mirror, Url, Witness
from egressgate.ledger.statement import Statement, parse_statement
from egressgate.ledger.vendor_trust import list_vendor_keys
from egressgate.tlog.keys import parse_verifier_key
from egressgate.tlog.note import Note, parse_note


class ServiceProposal(Statement, frozen=True, kw_only=True):
    """The services that the vendor asks one site to use. It has no effect until the owner accepts it."""

    kind = "service-proposal"

    enrolment: str  # A vendor-signed `Enrolment`, which names the site and its shard.
    witnesses: Annotated[tuple[Witness, ...], msgspec.Meta(max_length=MAX_WITNESS_COUNT)]
    model_log_urls: Annotated[tuple[Url, ...], msgspec.Meta(min_length=1, max_length=5)]

    def compute_sha256(self) -> str:
        return compute_digest(self.encode_text())

    def parse_enrolment(self) -> Enrolment:
        return parse_statement(self.enrolment, Enrolment).body

    def parse_mirror(self) -> Mirror:
        if (mirror := self.parse_enrolment().mirror) is None:
            raise VerificationError("service-proposal", "the proposed enrolment names no mirror")
        return mirror


def select_site_note(stored_note: str) -> str:
    """Keep the first signature. If its key is a former one, the vendor's newest key has added a second."""
    note = parse_note(stored_note.encode())
    return Note(note.text, note.signatures[:1]).encode().decode()


def split_signatures(stored_notes: Mapping[int, str]) -> tuple[dict[int, str], dict[int, str]]:
    """Return by slot the site's note, and any signature lines that follow it."""
    site_notes = {slot: select_site_note(note) for slot, note in stored_notes.items()}
    further_lines = {
        slot: b"".join(line.encode() for line in lines).decode()
        for slot, note in stored_notes.items()
        if (lines := parse_note(note.encode()).signatures[1:])
    }
    return site_notes, further_lines


def parse_service_proposal(stored_note: str) -> ServiceProposal:
    return parse_statement(select_site_note(stored_note), ServiceProposal).body


def verify_service_proposal(note: str, chain: RosterChain) -> ServiceProposal:
    # 1. The vendor key that the owner accepted last signed the proposal. An enrolment's key never changes.
    proposal = parse_statement(note, ServiceProposal).verify_signer(list_vendor_keys(chain)[-1])
    enrolment = parse_statement(proposal.enrolment, Enrolment).verify_signer(chain.enrolment.vendor_key)
    # 2. The enrolment is this site's, apart from its mirror.
    if enrolment != replace(chain.enrolment, mirror=proposal.parse_mirror()):
        raise VerificationError("service-proposal", f"the proposal is not for {chain.enrolment.site}")
    # 3. No proposed witness has the name of another operator's.
    for witness in proposal.witnesses:
        if not is_vendor_witness(witness, enrolment):
            raise VerificationError("service-proposal", f"{get_key_name(witness)} is not a vendor's witness")
    return proposal


def get_key_name(witness: Witness) -> str:
    return parse_verifier_key(witness.key).name


def get_vendor_name(enrolment: Enrolment) -> str:
    """An origin is `<vendor>/<site>/<suffix>`. The vendor's key can have any name, if it is in a token."""
    return enrolment.origin.rsplit("/", 2)[0]


def is_vendor_witness(witness: Witness, enrolment: Enrolment) -> bool:
    pattern = rf"{re.escape(get_vendor_name(enrolment))}/witness-[0-9]+"
    return re.fullmatch(pattern, get_key_name(witness)) is not None


def list_retired_witnesses(chain: RosterChain, witnesses: Iterable[Witness]) -> list[Witness]:
    """Return each of `witnesses` whose key is in an earlier roster of `chain`, and not in the newest."""
    keys = {each.key for roster in chain.rosters for each in roster.witnesses}
    keys -= {each.key for each in chain.roster.witnesses}
    return [each for each in witnesses if each.key in keys]


def substitute_witnesses(chain: RosterChain, proposed: Sequence[Witness]) -> tuple[Witness, ...]:
    """Return the roster's witnesses, with the key and URL of one of `proposed` for each of the vendor's.

    Nothing is added or removed, and every flag stays, so the vendor's share of each quorum cannot change.
    Witnesses are paired by name, and otherwise in order. If that would bring back a retired key, `proposed`
    predates the roster, and no witness changes.
    """
    witnesses, enrolment = chain.roster.witnesses, chain.enrolment
    names = [get_key_name(witness) for witness in witnesses if is_vendor_witness(witness, enrolment)]
    successors = {get_key_name(witness): witness for witness in proposed}
    unpaired = (witness for witness in proposed if get_key_name(witness) not in names)

    def substitute_witness(witness: Witness) -> Witness:
        if (successor := successors.get(get_key_name(witness)) or next(unpaired, None)) is None:
            raise VerificationError(
                "service-proposal",
                f"{len(proposed)} witnesses cannot replace the {len(names)} of the vendor that "
                f"{chain.enrolment.site} uses; only `roster set-witnesses` changes a quorum",
            )
        return replace(witness, key=successor.key, url=successor.url)

    result = tuple(
        substitute_witness(witness) if is_vendor_witness(witness, enrolment) else witness
        for witness in witnesses
    )
    return witnesses if list_retired_witnesses(chain, result) else result


def describe_changes(
    proposal: ServiceProposal, chain: RosterChain, model_log_urls: Sequence[str]
) -> list[str]:
    """Return a line for each change that `proposal` would make. An accepted one makes none."""
    changes = describe_roster_changes(proposal, chain)
    if proposal.model_log_urls != tuple(model_log_urls):
        changes.append(f"New URLs of the model log: {', '.join(proposal.model_log_urls)}.")
    return changes


def describe_roster_changes(proposal: ServiceProposal, chain: RosterChain) -> list[str]:
    changes = []
    if (mirror := proposal.parse_mirror()) != chain.enrolment.mirror:
        changes.append(f"New destination of releases: {mirror.shard} at {', '.join(mirror.urls)}.")
    for old, new in zip(chain.roster.witnesses, substitute_witnesses(chain, proposal.witnesses), strict=True):
        if old.key != new.key:
            changes.append(f"New witness in place of {get_key_name(old)}: {new.key} at {new.url}.")
        elif old.url != new.url:
            changes.append(f"New URL of {get_key_name(old)}: {new.url}.")
    return changes
