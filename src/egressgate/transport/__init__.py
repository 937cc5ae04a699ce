"""TLS, certificates, HTTP, peer links, RPC and configuration loading."""
