"""Finding and following the setting with the highest yield. No I/O."""
