"""What a replay takes from the site's own configuration, because a record could state anything."""

from dataclasses import dataclass
from pathlib import Path

from egressgate.errors import InputError
from egressgate.provision.site import RELEASER_CONFIG_FILE_NAME, UNIT_HASH_KEY_FILE
from egressgate.releaser.accumulator.config import load_unit_hash_key
from egressgate.releaser.config import ReleaserConfig
from egressgate.releaser.options import ReadOptions
from egressgate.transport.config import load_config


@dataclass(frozen=True, slots=True)
class SiteInputs:
    options: ReadOptions | None  # Of releaser.toml.
    unit_register: Path | None
    unit_hash_key_file: Path

    def read_unit_hash_key(self) -> bytes:
        if not self.unit_hash_key_file.exists():
            raise InputError(
                f"a summed table's units can be found only with the owner's {UNIT_HASH_KEY_FILE.name}, which "
                f"is not at {self.unit_hash_key_file}; name it with --unit-hash-key"
            )
        return load_unit_hash_key(self.unit_hash_key_file)


def load_site_inputs(
    site_directory: Path,
    releaser_file: Path | None = None,
    unit_register: Path | None = None,
    unit_hash_key_file: Path | None = None,
) -> SiteInputs:
    """Each file defaults to the one that `site init` or `site add-accumulator` puts in `site_directory`."""
    default_file = site_directory / RELEASER_CONFIG_FILE_NAME
    releaser_file = releaser_file or (default_file if default_file.exists() else None)
    config = load_config(releaser_file, ReleaserConfig) if releaser_file else None
    return SiteInputs(
        config.get_read_options() if config else None,
        unit_register or (config.unit_register if config else None),
        unit_hash_key_file or site_directory / UNIT_HASH_KEY_FILE,
    )
