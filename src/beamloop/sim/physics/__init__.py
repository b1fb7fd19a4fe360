"""What the simulated detector sees. Everything follows from the scenario's seed and the frame's tick.

truth = Truth.scripted(scenario)
frames = truth.frames(0, 1000)    # what is in each frame, without pixels
pixels = Camera(truth).render(frames)
"""
