"""The client of twinblk's operator API, and the platform drivers that use it."""
