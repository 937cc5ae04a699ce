"""Copies one day of a Delta Lake, Iceberg or PostgreSQL table into a sealed day."""
