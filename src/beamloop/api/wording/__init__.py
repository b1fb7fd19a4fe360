"""Results as sentences, for the page and the terminal."""
