"""The operator's registry: a directory with one vendor-signed enrolment for each site."""

from pathlib import Path

from egressgate.errors import InputError, VerificationError
from egressgate.ledger.roster import Enrolment
from egressgate.ledger.statement import parse_statement
from egressgate.lineage.model_ledger import MAX_SLOT_COUNT
from egressgate.storage.files import read_bounded_text

ENROLMENT_SUFFIX = ".enrolment"


def get_enrolment_path(registry_directory: Path, site: str) -> Path:
    """Return the file that holds the signed note of `site`, as UTF-8."""
    return registry_directory / f"{site}{ENROLMENT_SUFFIX}"


def load_enrolments(registry_directory: Path, vendor_key: str) -> dict[int, Enrolment]:
    """Return every enrolment, by increasing slot."""
    if not registry_directory.is_dir():
        raise InputError(f"registry_directory {registry_directory} is not a directory")
    enrolments: dict[int, Enrolment] = {}
    for path in sorted(registry_directory.glob(f"*{ENROLMENT_SUFFIX}")):
        try:
            enrolment = parse_statement(read_bounded_text(path, "enrolment"), Enrolment).verify_signer(
                vendor_key
            )
        except (UnicodeDecodeError, VerificationError) as error:
            raise InputError(f"invalid enrolment {path}: {error}") from error
        if enrolment.slot is None or enrolment.slot >= MAX_SLOT_COUNT or enrolment.mirror is None:
            raise InputError(f"enrolment {path} needs a mirror and a slot below {MAX_SLOT_COUNT}")
        if (other := enrolments.setdefault(enrolment.slot, enrolment)) is not enrolment:
            raise InputError(f"sites {other.site} and {enrolment.site} both have slot {enrolment.slot}")
    return dict(sorted(enrolments.items()))
