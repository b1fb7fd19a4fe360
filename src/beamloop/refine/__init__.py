"""Remote indexing: the scheduler, brokers and workers."""
