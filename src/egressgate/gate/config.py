"""Configuration of a gate replica."""

from typing import Literal

from egressgate.signedlog.config import SignedLogConfig


class GateConfig(SignedLogConfig, frozen=True, kw_only=True, omit_defaults=True):
    """The policy is in the log, not here."""

    # "native" draws the same distribution thousands of times faster, but only OpenDP has had outside review.
    # So "auto" uses it only for a query that OpenDP would delay. See journal/native-sampler.md.
    noise_sampler: Literal["auto", "opendp", "native"] = "auto"
