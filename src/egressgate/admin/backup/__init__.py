"""Writes and verifies the backup of one node (journal/backups.md)."""
