"""`egressgate aggregator`."""

from typing import Literal

import msgspec

from egressgate.cli.common import ConfigOption, create_app, format_example

app = create_app("Run a replica of an aggregator shard or the model log, or an ingest node.")


class _ServerKind(msgspec.Struct):
    kind: Literal["shard", "model-log", "ingest"]


@app.command(
    "serve", epilog=format_example("egressgate aggregator serve --config /etc/egressgate/shard.toml")
)
def run_server(config: ConfigOption) -> None:
    """Run one node until SIGTERM or SIGINT. The file's `kind` is "shard", "model-log" or "ingest"."""
    from egressgate.modellog.server import serve_model_log
    from egressgate.shard.ingest_server import serve_ingest_node
    from egressgate.shard.server import serve_shard
    from egressgate.transport.config import load_config

    servers = {"shard": serve_shard, "model-log": serve_model_log, "ingest": serve_ingest_node}
    servers[load_config(config, _ServerKind).kind](config)
