"""The contents of `accumulator/node.toml` and `trainer.toml`."""

from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from egressgate.errors import InputError
from egressgate.releaser.options import ReadOptions, UnitMatching, UnitType
from egressgate.releaser.stores.locations import Location, has_url_component
from egressgate.storage.files import read_bounded_text
from egressgate.transport.config import Config, TlsConfig, parse_address
from egressgate.transport.site_config import SiteClientConfig

ACCUMULATOR_ROLE, TRAINER_ROLE = "accumulator", "trainer"  # Of their certificates.
UNIT_HASH_KEY_SIZE_BYTES = 32


def load_unit_hash_key(path: Path) -> bytes:
    with suppress(ValueError):
        if len(key := bytes.fromhex(read_bounded_text(path, "unit hash key"))) == UNIT_HASH_KEY_SIZE_BYTES:
            return key
    raise InputError(f"{path} does not contain a key of {2 * UNIT_HASH_KEY_SIZE_BYTES} hexadecimal digits")


class AccumulatorConfig(SiteClientConfig, frozen=True, kw_only=True):
    """`summed_tables` and the settings of units must equal those of `releaser.toml`."""

    name: str
    listen: str
    metrics_listen: str | None = None
    # Exactly one of these holds the days, as in [schedule].
    directory: Path | None = None
    uri: str | None = None
    summed_tables: tuple[str, ...]
    key_file: Path  # It signs the summed parts.
    unit_hash_key_file: Path
    unit_matching: UnitMatching  # A sum cannot be undone once a similar label arrives.
    unit_type: UnitType | None = None
    unit_pattern: str | None = None
    unit_register: Path | None = None

    def __post_init__(self) -> None:
        if (self.directory is None) == (self.uri is None):
            raise ValueError("the accumulator needs exactly one of directory and uri")
        # Messages quote these paths, and a URL that was mistaken for one may hold a password.
        if any(has_url_component(path) for path in (self.directory, self.unit_register) if path):
            raise ValueError("directory and unit_register must be local paths; set uri for an object store")
        for address in filter(None, (self.listen, self.metrics_listen)):
            parse_address(address)

    def get_location(self) -> Location:
        return self.directory or self.uri or ""

    def get_read_options(self) -> ReadOptions:
        return ReadOptions(
            unit_type=self.unit_type or "string",
            unit_pattern=self.unit_pattern,
            unit_matching=self.unit_matching,
            unit_register=self.unit_register,
        )


class TrainerConfig(Config, frozen=True, kw_only=True):
    accumulator_url: str
    tls: TlsConfig

    def __post_init__(self) -> None:
        self.get_address()

    def get_address(self) -> tuple[str, int]:
        url = urlsplit(self.accumulator_url)
        if url.scheme != "https" or url.path.strip("/") or url.username is not None:
            raise ValueError("accumulator_url must have the form https://HOST:PORT")
        return parse_address(url.netloc)
