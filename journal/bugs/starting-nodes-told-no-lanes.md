# Starting edge nodes confirmed a change that no lane had heard

The audit's rig, given a calibration in keV and a knob `photon_ev`, struck twelve moves with faults and compared each stored hit with the photons that were sent.
Eleven steady epochs were exact. In the twelfth, all edge nodes had been killed as the knob came to rest, and 987 frames were counted at the old energy.
They were warned of and kept out of verdicts, but a weak hit among them would have been stored as a blank.

A node answers the agent on its first port at once, and opens the lanes' port only when its reducer is ready, which took 5 s on a busy machine. Lanes go on
reducing meanwhile. A node now says that it is starting until 0.3 s after that port opens, and the agent counts it as silent. Changes of thresholds use the same rule.
