# Several machines for one JUNGFRAU

The way of agreeing that is chosen here failed, and [one arbiter](jungfrau-arbiter.md) has replaced it.

## The problem

Modules can deal their frames out in turn, so that each machine gets whole frames. Each gateway then sees another first frame, and would make a run of its own with most frames missing.

## The options

| Option | Why not |
|---|---|
| One coordinator for all machines, since it sees only headers | Its machine's death would cost all frames |
| Work out the first number from the machine's place | It assumes that each acquisition begins with the first machine, and that no receiver starts late |
| One endless run under the detector's own numbers | Gateways that restart cannot agree on how often the numbers have fallen |
| Let the gateway that serves the counter name the runs | A restarted one knows none, and would split a running acquisition |
| **Each gateway asks all others before its first frame** | Chosen. The one with the lowest first number names the run, and the others take that |

None was built but the last. The counter, its standbys and the lanes' numbers are those of the DECTRIS gateway, unchanged.

Two acquisitions are the same if their starts can coincide in time, and their first numbers are less than a turn apart with one id. A higher first number also fits the latest acquisition, for a receiver that started late.
A machine that is dead costs each start up to 0.25 s of waiting, and no frame.

## Limits

The first test had an acquisition of two frames on three machines, with the next 0.2 s later. The third machine took the next for the same one, so both shared a run. Nothing in the headers tells them apart, and no shot was lost or doubled. The test now leaves 1.2 s there.

Two gateways have run as real processes on one machine of 32 cores: `benchmarks.edge.jungfrau_gateway --rate 1500 --seconds 32 --machines 2 --kill port,lane_process,gateway`.
They made one run that counts all 48,000 frames as captured, and no stored hit was wrong. The killed gateway's frames were missing for the last 8 s, since it saved nothing more before the end.
In a run at 60 frames/s on busy cores, it rejoined the run after about 18 s.
The tests in virtual time found that [a dead machine held up the others](bugs/N2560-a-dead-machine-held-up-the-next-acquisition.md).
