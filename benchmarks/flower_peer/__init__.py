"""The Flower programs that `benchmarks.flower_round` runs in the peers' environment."""

import os

# Flower reads these at import or start-up. Child processes inherit them.
os.environ.update(
    FLWR_TELEMETRY_ENABLED="0",
    FLWR_DISABLE_UPDATE_CHECK="1",
    FLWR_DISABLE_RUNTIME_DEPENDENCY_INSTALLATION="1",
)
