"""Reads the gate, the witnesses, the shard and the model log, and stores what verifies."""
