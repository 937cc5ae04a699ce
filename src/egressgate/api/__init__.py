"""The endpoints and messages of each service."""
