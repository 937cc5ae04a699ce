"""Configuration of an auditor."""

from pathlib import Path
from typing import Annotated

import msgspec

from egressgate.transport.config import OutboundConfig
from egressgate.transport.site_config import SiteClientConfig


class AuditorConfig(SiteClientConfig, frozen=True, kw_only=True):
    """Witness and shard URLs are not configured: they come from the owner-signed roster."""

    key_file: Path  # An Ed25519 note key that the roster lists in `auditor_keys`.
    state_directory: Path  # The verified copy of the logs, and any fork evidence. Created on first use.
    model_log_urls: Annotated[tuple[str, ...], msgspec.Meta(min_length=1, max_length=5)]  # By member ID.
    outbound: OutboundConfig = OutboundConfig()
    # The mean time between two comparisons with the witnesses, the shard, the model log and the journals.
    # With the jitter, the age of a cosignature and the timeouts, the default finds a fork within 5 minutes.
    cross_check_interval_seconds: Annotated[float, msgspec.Meta(ge=0.1, le=86_400)] = 250.0
