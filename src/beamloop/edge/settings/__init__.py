"""Which geometry, mask, calibration and thresholds reduce which frames."""
