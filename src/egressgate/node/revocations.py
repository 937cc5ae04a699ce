"""`revocations.json`: the revocations, outside a node's data, so that no restore undoes it."""

from pathlib import Path
from typing import Literal

import msgspec

from egressgate.errors import InputError, UnavailableError
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.roster import Enrolment
from egressgate.ledger.site_removal import SiteRemoval
from egressgate.ledger.vendor_trust import list_vendor_keys
from egressgate.storage.files import read_bounded_file
from egressgate.transport.config import TlsConfig

REVOCATIONS_FILE_NAME = "revocations.json"
_MAX_FILE_BYTES = 2**26


class Revocations(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format: Literal[1] = 1
    minimum_operator_serial: int = 0  # In a site, that of the owner's certificate.
    vendor_keys: tuple[str, ...] = ()  # After a rotation, from the first to the present one.
    earlier_enrolments: frozenset[str] = frozenset()  # Digests of those that stay valid under a former key.
    removed_sites: dict[str, SiteRemoval] = {}  # By origin digest.
    # Their names. It is omitted while there is none, because release 0.6.0 refuses it.
    removed_ingest_nodes: frozenset[str] | msgspec.UnsetType = msgspec.UNSET

    def list_vendor_keys(self, configured_key: str) -> tuple[str, ...]:
        """Return all keys of the vendor that has `configured_key`."""
        return self.vendor_keys if configured_key in self.vendor_keys else (configured_key,)

    def is_enrolled(self, enrolment: Enrolment, configured_key: str) -> bool:
        """Return whether the vendor with `configured_key` admits `enrolment`, if its signature is valid."""
        keys = self.list_vendor_keys(configured_key)
        return enrolment.vendor_key == keys[-1] or (
            enrolment.vendor_key in keys and compute_enrolment_digest(enrolment) in self.earlier_enrolments
        )

    def has_newest_key(self, model_chain: RosterChain) -> bool:
        return list_vendor_keys(model_chain)[-1] in self.list_vendor_keys(model_chain.enrolment.vendor_key)

    def require_newest_key(self, model_chain: RosterChain) -> None:
        if not self.has_newest_key(model_chain):
            raise UnavailableError(
                f"this node lacks the newest vendor key; copy its tls/{REVOCATIONS_FILE_NAME}"
            )


def compute_enrolment_digest(enrolment: Enrolment) -> str:
    """It covers the permanent fields, so a site keeps it when it moves to another shard."""
    return compute_digest(msgspec.structs.replace(enrolment, mirror=None).encode_text())[:32]


def get_revocations_file(tls: TlsConfig) -> Path:
    return tls.ca_file.with_name(REVOCATIONS_FILE_NAME)


def load_revocations(path: Path) -> Revocations:
    """An absent file revokes nothing."""
    if not path.exists():
        return Revocations()
    try:
        text = read_bounded_file(path, "revocations file", _MAX_FILE_BYTES).decode("utf-8-sig")
        return msgspec.json.decode(text, type=Revocations)
    except ValueError as error:
        raise InputError(f"{path} is invalid: {error}; copy it again from the vendor's directory") from error
