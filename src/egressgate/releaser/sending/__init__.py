"""Supports the gate's client: estimates, verification of replies, and the scheduler of `releaser serve`."""
