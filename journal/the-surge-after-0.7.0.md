# The surge on sixteen machines, after the speed work

## The questions

One machine holds two edge machines of the surge at most, and its network and disks are not real ones. [Release 0.7.0's tables](release-0.7.0-at-scale.md) showed where the time went before.

1. With the first changes to the ledger, the age, the lanes and the nodes, where is the limit now? That run comes while there is still time to follow it.
2. Does the final code count 99.9% of the surge, keep results fresh for 99% of the time, and give each verdict within 3 s, with small hits and with full ones?
3. What does 0.7.0 do on the very same machines? Hosts differ by more than most changes.

The brief's 16 edge machines are the smallest cluster that answers them. Sixteen workers with many slots stand in for 400, as before.
