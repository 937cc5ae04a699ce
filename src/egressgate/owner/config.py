"""Configuration of a site's owner."""

from pathlib import Path

from egressgate.transport.site_config import SiteClientConfig

AUDITOR_CONFIG_FILE_NAME = "auditor.toml"  # In the directory of the owner's configuration file.


class OwnerConfig(SiteClientConfig, frozen=True, kw_only=True):
    # Holds the owner's key as a `*.key` file. Without that file, commands ask for detached signatures.
    key_directory: Path
    # The owner's copies of what it signed. `gate recover` restores the policy from them, so back it up.
    archive_directory: Path
