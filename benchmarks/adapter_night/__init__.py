"""The adapter night: every site releases 39 statistics and one adapter at once, over its own link."""
