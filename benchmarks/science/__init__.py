"""How right and how quick indexing, integration and the searches for cell and geometry are."""
