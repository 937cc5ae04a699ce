"""Decodes outcome files, with one streaming reader for each format."""
