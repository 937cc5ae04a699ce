"""Configuration of a gate replica."""

from typing import Literal

from egressgate.signedlog.config import SignedLogConfig


class GateConfig(SignedLogConfig, frozen=True, kw_only=True, omit_defaults=True):
    """The policy is in the log, not here."""

    # "native" draws the same distribution with about 50 times less CPU time for each value. It is off because
    # the privacy guarantee rests on the sampler, and only OpenDP's has had outside review. Turn it on for a
    # plan of more than about 10,000 values, once the site has reviewed privacy/native/.
    # See journal/native-sampler.md.
    noise_sampler: Literal["auto", "opendp", "native"] = "auto"
