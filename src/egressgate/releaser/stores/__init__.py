"""The file systems and object stores that hold days, with the marker and the directory names of a day."""
