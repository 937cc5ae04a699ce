"""The operator's registry: a directory with one vendor-signed enrolment for each site."""

import contextlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from egressgate.errors import InputError, VerificationError
from egressgate.ledger.roster import Enrolment
from egressgate.ledger.statement import parse_statement
from egressgate.lineage.version_payload import MAX_SLOT_COUNT
from egressgate.storage.files import read_bounded_text

ENROLMENT_SUFFIX = ".enrolment"
REBUILD_ADVICE = "run `egressgate vendor rebuild-registry`"
_THREAD_COUNT = 4  # Signatures are verified without the interpreter lock. More threads gain nothing.


def get_enrolment_path(registry_directory: Path, site: str) -> Path:
    """Return the file that holds the signed note of `site`, as UTF-8."""
    return registry_directory / f"{site}{ENROLMENT_SUFFIX}"


def get_rejected_path(registry_directory: Path, site: str, slot: int | str | None) -> Path:
    """Return the file that holds an enrolment of `site` whose slot another site has kept."""
    return registry_directory / f"{site}.slot-{slot}.rejected"


def list_rejected_owner_keys(registry_directory: Path, site: str) -> list[str]:
    keys = []
    for path in registry_directory.glob(get_rejected_path(registry_directory, site, "*").name):
        with _explain_invalid_file(path):
            keys.append(parse_statement(read_bounded_text(path, "enrolment"), Enrolment).body.owner_key)
    return keys


def load_enrolments(registry_directory: Path, *vendor_keys: str) -> dict[int, Enrolment]:
    """Return every enrolment, by increasing slot."""
    if not registry_directory.is_dir():
        raise InputError(f"registry_directory {registry_directory} is not a directory")
    enrolments: dict[int, Enrolment] = {}
    for path, enrolment in read_verified_files(registry_directory, *vendor_keys).items():
        if enrolment.slot is None or enrolment.slot >= MAX_SLOT_COUNT or enrolment.mirror is None:
            raise InputError(f"enrolment {path} needs a mirror and a slot below {MAX_SLOT_COUNT}")
        if (other := enrolments.setdefault(enrolment.slot, enrolment)) is not enrolment:
            raise InputError(
                f"sites {other.site} and {enrolment.site} both have slot {enrolment.slot}; {REBUILD_ADVICE}"
            )
    return dict(sorted(enrolments.items()))


def load_enrolment_notes(registry_directory: Path) -> dict[str, str]:
    """Return every signed note, by origin, without verifying its signature."""
    notes = {}
    for path in sorted(registry_directory.glob(f"*{ENROLMENT_SUFFIX}"), key=str):
        with _explain_invalid_file(path):
            note = read_bounded_text(path, "enrolment")
            notes[parse_statement(note, Enrolment).body.origin] = note
    return notes


def read_verified_files(registry_directory: Path, *vendor_keys: str) -> dict[Path, Enrolment]:
    statements = []
    for path in sorted(registry_directory.glob(f"*{ENROLMENT_SUFFIX}"), key=str):
        with _explain_invalid_file(path):
            statements.append((path, parse_statement(read_bounded_text(path, "enrolment"), Enrolment)))

    def verify_signatures(thread_index: int) -> None:
        for path, statement in statements[thread_index::_THREAD_COUNT]:
            with _explain_invalid_file(path):
                key = statement.body.vendor_key
                statement.verify_signer(key if key in vendor_keys else vendor_keys[-1])

    with ThreadPoolExecutor(_THREAD_COUNT, "registry") as executor:
        list(executor.map(verify_signatures, range(_THREAD_COUNT)))
    return {path: statement.body for path, statement in statements}


@contextlib.contextmanager
def _explain_invalid_file(path: Path) -> Iterator[None]:
    try:
        yield
    except (UnicodeDecodeError, VerificationError) as error:
        raise InputError(f"invalid enrolment {path}: {error}") from error
