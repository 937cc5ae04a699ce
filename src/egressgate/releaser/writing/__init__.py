"""Converts an agent's rows to parts, and publishes them, for `OutcomeWriter`."""
