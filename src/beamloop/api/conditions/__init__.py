"""What is wrong now: the one list of conditions that the page, `status`, the logs, /metrics and the PV all show."""
