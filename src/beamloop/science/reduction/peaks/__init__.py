"""Peak finding, in order: `plan` (once), `background`, `scan`, `measure`, `broad`; `finder` joins them."""
