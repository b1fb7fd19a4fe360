# Where the time goes in the surge, at full size

## The questions

One machine of 32 cores can hold two edge machines of the surge, and no centre. So these need real machines:

1. With 16 edge machines and 400 workers, how far is each step of the surge from the least time that the hardware could need?
2. Do the machines compute, send, write or wait meanwhile, and why are the last ones last?

The smallest cluster that answers them is the brief's own. We set it up with 16 workers, and add the other 384 only for the runs that need them.
