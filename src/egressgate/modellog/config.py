"""Configuration of a replica of the model log."""

from typing import Literal

from egressgate.signedlog.config import SignedLogConfig


class ModelLogConfig(SignedLogConfig, frozen=True, kw_only=True):
    """A replica of the model log. Its certificate has the role `model-log`.

    It serves the sites that were enrolled by the vendor key of its own enrolment.
    """

    kind: Literal["model-log"] = "model-log"
