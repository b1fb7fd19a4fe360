# Verdicts waited for the wrong knob, or for longer than their callers

| Fault | Fix |
|---|---|
| One move of two knobs taught the calm one the other's declared 20 s, for 22 moves | Only the knobs that were waited for learn, unless the upset outlasted the wait |
| A steered threshold was no knob, so it waited for the slowest of all | Every name in a setting counts as moved if it differs |
| After 20 minutes, a declared upset of over about 8 was called, since the two kept ends were shorter than the wait | The upset is shortened by what is left out |
| Bluesky counted for 10 s, and its example for 5, whatever the wait | By default the 10 s follow the verdict's `wait_s` |

The tests are at the ends of `verdicts/knob_memory`, `refine/long_epochs` and `adapters/scan_readings`.
