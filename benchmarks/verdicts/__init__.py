"""How quick and how true verdicts, trials and tunes are."""
