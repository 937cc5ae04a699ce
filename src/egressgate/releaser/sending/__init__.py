"""Supports the gate's client: estimates, the upload of totals, and the verification of replies."""
