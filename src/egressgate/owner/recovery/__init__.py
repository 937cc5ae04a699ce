"""The owner's side of `gate recover`: any source can veto continuation (journal/recovery-rule.md)."""

from egressgate.owner.recovery.command import Recovery, Successor, build_next_roster, recover_log

__all__ = ["Recovery", "Successor", "build_next_roster", "recover_log"]
