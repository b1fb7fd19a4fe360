"""Two metrics of one's own. Put this file beside the cluster file: docs/how-to/user-metrics.md has the rest."""


def peak_photons(row, peaks):
    return peaks["intensity"].mean()


def bright_pixels(row, peaks, photons):
    return (photons > 50).sum()
