"""`egressgate aggregator`."""

from typing import Literal

import msgspec

from egressgate.cli.common import ConfigOption, create_app, format_example

app = create_app("Run a replica of an aggregator shard or the model log.")


class _ServerKind(msgspec.Struct):
    kind: Literal["shard", "model-log"]


@app.command(
    "serve", epilog=format_example("egressgate aggregator serve --config /etc/egressgate/shard.toml")
)
def run_server(config: ConfigOption) -> None:
    """Run one replica until SIGTERM or SIGINT. The file's `kind` is "shard" or "model-log"."""
    from egressgate.modellog.server import serve_model_log
    from egressgate.shard.server import serve_shard
    from egressgate.transport.config import load_config

    (serve_shard if load_config(config, _ServerKind).kind == "shard" else serve_model_log)(config)
