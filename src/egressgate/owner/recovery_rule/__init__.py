"""Decides, without I/O or a clock, how a gate recovers and at what cost (journal/recovery-rule.md)."""
