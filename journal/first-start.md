# The first start on two cores

**Problem.** A fresh install has no compiled kernels. On two cores, with an empty numba cache, the demo showed its first
verdict 52 s after it was started, against a promise of a minute. A slightly slower machine would have missed it.

**Cause.** The times of the cache files showed compiling from the first second to the 47th. Two edge nodes each compiled the
peak finder, and two lanes each compiled the simulator, on the two cores that the indexer and the ledger needed too. One
kernel of the verdicts was also compiled a second time, for other argument types, while the first verdict waited.

| Option | First verdict | |
|---|---|---|
| Every process compiles for itself | 51.7 s | One run |
| A lock file for each kernel: one process compiles, the others then load | 24.1, 28.7, 30.3 and 32.7 s | Chosen. The 30.3 s still had the second compile |
| Compile in `make setup` | Not built | It moves the wait into the install, and does nothing for a wheel or for `beamloop up` |

The method: `NUMBA_CACHE_DIR=$(mktemp -d) taskset -c A,B beamloop demo`, timed to the first `Better`, on a machine whose other
cores were busy. The tour's first move is 4 s of that.

**What the lock must not do.** A paused node must not hold up another's start. So a kernel that is in the cache is loaded
without the lock, and a process that has waited 30 s compiles for itself.

## A cache folder for each CPU and each state of the sources

At first `science/jit.py` wrote the times of a kernel's sources into numba's private index object, and took its lock only while that
index was empty. So a second kind of CPU, or a second signature, wrote to the index without the lock, and could lose another's entry. A
constant imported from an ordinary module was not watched at all.

| Option | |
|---|---|
| One folder named by a digest of the whole package | Not built. Every edit would compile everything again |
| A cache locator class of our own | Not built. It would extend numba's private classes |
| Wait for the lock in a listener to numba's `compile` event | Not built. The event comes after the cache was searched, so each process would still compile |
| A folder for each module, set through `numba.config.CACHE_DIR` while its kernels are defined | Chosen |

The folder's name holds the CPU and a digest of the module's text, of the modules whose kernels it imports, and of the values of the
numbers, enumerations and types of record that it imports.

## Turns without numba's private methods

Turns were first taken in a wrapper around each dispatcher's `compile`, which numba does not document. Now a listener to its public `compile` event
stops a compilation that begins out of turn, and the call is made again under the lock, where it searches the cache a second time. Steps are overloads,
which numba compiles once for all values of a constant argument. Rows and peaks are the same as before. The price is that a step is compiled
once for callers that are inlined and once for the others: the reducer's first compilation took 30 s against 25, side by side on a busy machine.

| Tried | Outcome |
|---|---|
| Do without the option `_nrt=False` | Counting references made 256 x 256 frames eight times slower: 665 microseconds against 75 to 90. It stays. numba shows it in the docstring of `register_jitable`, and numba now has an upper bound |
| Overloads for the kernels with `inline="always"` too | numba warns that its own checks fail. They are plain dispatchers |

## Compiling a step only as a part of its kernel

**Problem.** The reducer had grown to 80 s of compiling, and the first demo to two minutes. Timers around numba's phases showed that 65 of 104 s (on a busy machine) were LLVM's.
numba optimises each function together with all that it calls, and makes machine code of it. With steps six deep, the innermost were optimised and turned into machine code six times, and only the kernel's own code ever runs.

`science/compile/steps.py` now keeps a step as unoptimised code for its callers to take in. The table has one run each, in seconds of CPU on a busy AMD EPYC. Runs of one version differed by up to a fifth.

| Change, added in turn | The reducer's first compilation |
|---|---|
| Before | 104 |
| Steps are neither optimised as a module nor made into machine code | 64 |
| What an inlined step calls is no longer inlined too, so it has one copy | 63, at a busier moment |
| The garbage collector rests while a kernel compiles | 50 |
| Not kept: no passes on single functions either | 55. The kernel's own optimisation grew by more than that saved |

Rows, peaks and stored pixels are the same, by the digests of `benchmarks.edge.reduction`, and its times moved by less than its rounds do.

**The demo's wait was not halved.** On two busy cores with an empty cache, its dashboard came after 170 s before and 105 s after, in one run each.
Alone, the verdicts' kernels now take 41 s of CPU, the indexer's 21, the ledger's 16 and the simulator's 13. The verdicts' make 233 compilations, many of them numba's own versions of numpy's functions, which this change does not reach.
The indexer took 0.65 to 0.70 ms for a real hit, against 0.71 to 0.86 before, so it is no slower.

**The price** is two private methods of numba's code library, and its `compile_extra`. The section above had just rid us of such things. numba has an upper bound, and a change there would fail every test at once, or only bring the old time back.
Half of what is left is numba's typing and lowering in Python, which no option shortens.

**Progress.** A process notes each turn that it takes in a file that `BEAMLOOP_COMPILE_NOTES` names. The demo sets that, and shows how many kernels are done and which are under way. It gives no percentage, since the number of kernels depends on the roles.
