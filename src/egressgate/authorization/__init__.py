"""Decides which keys, certificates and roster links a client or a server may act on."""
