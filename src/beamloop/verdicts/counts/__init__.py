"""Each slice's counts and the estimates from them, with what missing frames and outcomes could hide."""
