"""Reads any role's `node.toml`, and derives the group identity that the node itself would."""

from pathlib import Path
from typing import Literal

import msgspec

from egressgate.gate.config import GateConfig
from egressgate.modellog.config import ModelLogConfig
from egressgate.shard.config import ShardConfig
from egressgate.shard.identity import load_shard_binding
from egressgate.signedlog.identity import create_log_binding
from egressgate.storage.group_identity import GroupBinding
from egressgate.transport.config import NodeConfig, load_config, load_signing_key
from egressgate.witness.config import WitnessConfig
from egressgate.witness.identity import create_witness_binding


class _NodeRoleConfig(msgspec.Struct, frozen=True):
    data_directory: Path
    kind: Literal["shard", "model-log"] | None = None
    member_id: int | None = None


def load_node(config_file: Path) -> tuple[NodeConfig, GroupBinding]:
    role = load_config(config_file, _NodeRoleConfig)
    if role.kind == "shard":
        return (shard := load_config(config_file, ShardConfig)), load_shard_binding(shard)
    if role.kind == "model-log":
        return (log := load_config(config_file, ModelLogConfig)), create_log_binding("model-log", log)
    if role.member_id is not None:
        return (gate := load_config(config_file, GateConfig)), create_log_binding("gate", gate)
    witness = load_config(config_file, WitnessConfig)
    return witness, create_witness_binding(load_signing_key(witness.key_file).verifier)
