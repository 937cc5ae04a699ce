"""Durable files: atomic writes, the checksummed record log, and the state that is derived from it."""
