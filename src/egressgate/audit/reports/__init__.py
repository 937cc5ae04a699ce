"""Derives reports from verified records, and renders them as HTML and CSV."""
