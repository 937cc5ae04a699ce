"""A replicated egress gate that budgets, noises, logs and proves every release of private data."""

__version__ = "0.7.0"
