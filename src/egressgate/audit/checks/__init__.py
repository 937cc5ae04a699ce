"""Replays the logs, and checks receipts, usage records, periods and send journals against them."""
