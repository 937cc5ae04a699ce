def check_signatures(sign_open_address: int, items: tuple[bytes, ...], /) -> bytes:
    """Return 1 for each valid item and 0 for each other. An item is a key, a signature and a message."""
