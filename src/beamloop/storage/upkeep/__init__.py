"""A log's work off the path that saves: repair, scrubbing, trimming and draining."""
