"""Configuration of a replica of the model log."""

from typing import Literal

from egressgate.signedlog.config import SignedLogConfig
from egressgate.transport.config import WorkerCount


class ModelLogConfig(SignedLogConfig, frozen=True, kw_only=True):
    """A replica of the model log. Its certificate has the role `model-log`.

    It serves the sites that were enrolled by the vendor key of its own enrolment.
    """

    kind: Literal["model-log"] = "model-log"
    worker_count: WorkerCount = 1  # They terminate TLS, and serve pulls.
