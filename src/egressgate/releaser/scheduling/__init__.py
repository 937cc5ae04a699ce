"""`releaser serve`: which days are due, and when each is read and sent."""
