"""Peak finding, in the order of the work: `plan` (once), `background`, `scan`, `measure`; `finder` joins them."""
