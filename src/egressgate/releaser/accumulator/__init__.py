"""The accumulator, which clips trainers' rows as they arrive and keeps only their sums, and its client."""
