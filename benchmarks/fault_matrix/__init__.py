"""Fleet nights on separate machines, while one machine or process is slow, cut off or hung."""
