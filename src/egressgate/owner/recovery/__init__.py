"""The owner's side of `gate recover`: any source can veto continuation (journal/recovery-rule.md)."""

from egressgate.owner.recovery.assessment import RecoverySettings
from egressgate.owner.recovery.command import recover_log
from egressgate.owner.recovery.refill import build_next_roster
from egressgate.owner.recovery.result import Recovery, Successor

__all__ = ["Recovery", "RecoverySettings", "Successor", "build_next_roster", "recover_log"]
