"""Encodes the parts that an agent's OutcomeWriter publishes."""
