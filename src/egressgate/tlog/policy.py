"""C2SP tlog-policy: which logs to trust, and which sets of cosigners make a checkpoint final."""

import re
from collections.abc import Collection, Mapping
from dataclasses import dataclass

from egressgate.errors import FormatError, VerificationError
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.encoding import check_size, parse_decimal, parse_utf8
from egressgate.tlog.keys import KeyType, VerifierKey, parse_verifier_key
from egressgate.tlog.note import Note, verify_signatures

MAX_POLICY_BYTES = 128 * 1024
NO_QUORUM = b"none"

_CONTROL_PATTERN = re.compile(rb"[\x00-\x08\x0b-\x1f\x7f]")


@dataclass(frozen=True, slots=True)
class Group:
    threshold: int
    members: tuple[bytes, ...]


@dataclass(frozen=True, slots=True)
class WitnessPolicy:
    """Names are opaque bytes. `groups` is in file order, so each group follows all of its members."""

    logs: tuple[VerifierKey, ...]
    witnesses: Mapping[bytes, VerifierKey]
    groups: Mapping[bytes, Group]
    quorum: bytes

    def verify_checkpoint(self, note: Note) -> Checkpoint:
        """Return the checkpoint in `note`. With several logs, the caller must check which origin it has."""
        checkpoint = parse_checkpoint(note.text)
        log_keys = [key for key in self.logs if key.name == checkpoint.origin]
        # 1. Every signature by a listed key is valid.
        signers = verify_signatures(note, [*log_keys, *self.witnesses.values()])
        # 2. A listed log whose name is the origin signed.
        if not any(key in signers for key in log_keys):
            raise VerificationError("log-signature", f"no listed log key signed for {checkpoint.origin!r}")
        # 3. The cosigners satisfy the quorum.
        if not self._has_quorum(signers):
            raise VerificationError("witness-quorum", f"the cosigners do not satisfy quorum {self.quorum!r}")
        return checkpoint

    def _has_quorum(self, signers: Collection[VerifierKey]) -> bool:
        satisfied = {NO_QUORUM} | {name for name, key in self.witnesses.items() if key in signers}
        for name, group in self.groups.items():
            if len(satisfied.intersection(group.members)) >= group.threshold:
                satisfied.add(name)
        return self.quorum in satisfied


def parse_policy(data: bytes) -> WitnessPolicy:
    check_size(data, MAX_POLICY_BYTES, "policy")
    if _CONTROL_PATTERN.search(data):
        raise FormatError("policy contains a control character other than tab and newline")
    parser = _PolicyParser()
    for line_number, line in enumerate(data.split(b"\n"), start=1):
        fields = line.split()
        if fields and not fields[0].startswith(b"#"):
            try:
                parser.parse_directive(fields)
            except FormatError as error:
                raise FormatError(f"policy line {line_number}: {error.detail}") from error
    if parser.quorum is None:
        raise FormatError("policy has no quorum line")
    return WitnessPolicy(tuple(parser.logs), parser.witnesses, parser.groups, parser.quorum)


class _PolicyParser:
    def __init__(self) -> None:
        self.logs: list[VerifierKey] = []
        self.witnesses: dict[bytes, VerifierKey] = {}
        self.groups: dict[bytes, Group] = {}
        self.quorum: bytes | None = None
        self._public_keys: set[tuple[KeyType, bytes]] = set()
        self._member_names: set[bytes] = set()

    def parse_directive(self, fields: list[bytes]) -> None:
        match fields:
            case [b"log", vkey] | [b"log", vkey, _]:
                self.logs.append(self._parse_new_key(vkey, KeyType.ED25519))
            case [b"witness", name, vkey] | [b"witness", name, vkey, _]:
                self._check_new_name(name)
                self.witnesses[name] = self._parse_new_key(vkey, KeyType.COSIGNATURE)
            case [b"group", name, threshold, *members]:
                self._check_new_name(name)
                self.groups[name] = self._parse_group(threshold, members)
            case [b"quorum", name]:
                if self.quorum is not None:
                    raise FormatError("the quorum is already set")
                if name != NO_QUORUM:
                    self._check_defined_name(name)
                self.quorum = name
            case _:
                raise FormatError(f"{fields[0][:40]!r} with {len(fields) - 1} arguments is not a directive")

    def _parse_new_key(self, vkey: bytes, expected_type: KeyType) -> VerifierKey:
        key = parse_verifier_key(parse_utf8(vkey, "verifier key"))
        if key.key_type is not expected_type:
            raise FormatError(f"key {key.name} does not have key_type {expected_type.name}")
        # A cosignature does not cover the signer's name, so one public key must not count twice.
        if (key.key_type, key.public_key) in self._public_keys:
            raise FormatError(f"the public key of {key.name} is already listed")
        self._public_keys.add((key.key_type, key.public_key))
        return key

    def _parse_group(self, threshold_field: bytes, members: list[bytes]) -> Group:
        for member in members:
            self._check_defined_name(member)
            if member in self._member_names:
                raise FormatError(f"{member[:40]!r} is already a member of a group")
            self._member_names.add(member)
        threshold = {b"any": 1, b"all": len(members)}.get(threshold_field)
        if threshold is None:
            threshold = parse_decimal(threshold_field, "group threshold")
        if not 1 <= threshold <= len(members):
            raise FormatError(f"group threshold {threshold} is not between 1 and {len(members)} members")
        return Group(threshold, tuple(members))

    def _check_new_name(self, name: bytes) -> None:
        if name == NO_QUORUM or name in self.witnesses or name in self.groups:
            raise FormatError(f"name {name[:40]!r} is reserved or already defined")

    def _check_defined_name(self, name: bytes) -> None:
        if name not in self.witnesses and name not in self.groups:
            raise FormatError(f"name {name[:40]!r} is not defined on an earlier line")
