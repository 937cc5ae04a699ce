"""Finds outcome files, on a local disk or in an object store, and fetches their bytes."""
