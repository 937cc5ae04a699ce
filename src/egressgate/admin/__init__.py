"""Administration of a site or vendor: roster changes, certificate renewal, closing and `site doctor`."""
