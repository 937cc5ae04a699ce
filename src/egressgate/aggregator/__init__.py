"""The vendor's operator: merging, inspection and fleet status."""
