# Tiers of tests, and cores of their own

**Problem.** `make test` ran all 6,844 tests of 0.6.0. That was estimated at three hours on two cores, and took 31 minutes on 32. CI had refused
two of four submissions. Tests on a real clock competed for cores: 225 of them ran beside 23 busy pytest workers, and demos were pinned to cores
that nobody had reserved ([N2240](bugs/N2240-tune-tests-failed-beside-another-demo.md)).

All figures here are from a busy machine, at a load of 25 to 78 on 32 cores. One seeded simulation took 32 s in one run and 57 s in another.

## Where the time goes

| Tests of 0.6.0 | Time |
|---|---|
| The 6,521 that are not marked `system` | 254 minutes in all, which was 12 minutes on 26 workers. The longest took 131 s |
| Of those, the functions that take at most 0.5, 0.7, 1 and 2 s with all their cases | 2,449 tests in 143 s; 2,731 in 231 s; 2,962 in 346 s; 3,654 in 859 s |
| The system tests, file by file on two cores, without `test_manual` and `test_quality_system` | About 75 minutes. `test_export_whole` took 15 and `test_opening` 9, mostly to start processes |

We had guessed that most system tests mostly wait. That holds for those of the browser, etcd and EPICS, which keep 0.2 to 0.8 cores busy.
Those that run a simulated beamline keep 1.4 to 1.9 of two cores busy.

## How to run them side by side

| Option | |
|---|---|
| pytest-xdist, with each worker pinned to its cores | Not built. All workers would have the same width, so the tiers would run one after another, each with its own idle end |
| One xdist session, whose tests lock cores | Not built. A worker is given its next tests in advance, which spoils "longest first". Tests on a real clock would also share a process with the garbage of simulations, whose collection takes 0.4 s and more ([N280](bugs/N280-handshake-of-a-test-timed-out.md)) |
| Simulations at idle priority, on the cores of system tests | Not built. The product's own advice and merging run at idle priority, and would have to share with them |
| A network namespace for each test | Not built. CI may lack the right to make one |
| A small scheduler that starts a pytest process for each job, with one to eight cores | Chosen. A job takes 4 to 10 s to start and end, so there are about four jobs for each core |

Share I/N of the ports goes with every Nth core, so the ports need no allocator of their own. Every job has its own core, so the 225 tests need no mark.
The files that use real sockets, threads or child processes without the mark were run on one core, which they even shared: 722 tests passed, and none failed.

A file of system tests gets four cores if it keeps more than 1.5 busy. Nearly all passed on two, so that rule is a margin for them. These did not:

| File | On two cores |
|---|---|
| `test_manual` | Two pages failed. Indexing again did not end within its 60 s, and the page on quality failed after it. On four cores, at a load of 50, one page of 20 failed because a result was stale when a scan's time ran out. A lack of CPU is the likely cause, since the test lets merging run at normal priority, but it is not proved. Its cluster now gets eight |
| `test_quality_system` | Its second test had not ended after five minutes, beside another pytest process. The slower it merges, the more frames it has to merge |
| `test_dashboard_commands` | One of 29 failed while a second job shared the same two cores. A stall of 0.5 s made the agent open a new epoch |

## Which tests are quick

A function is judged with all its cases, since 200 cases of 0.4 s are not quick. Tests that share a module's fixture or a cached function are judged by the slowest of them,
or the cost of the set-up would move from one to the next with each measurement. One that was recorded as quick took 54 s without its neighbour. A new test is quick until it has been measured, so that its author sees it run.

With a limit of 1 s, the quick tests of 0.6.0 took 653 s of one core in a fresh clone, at a load of 55 to 78. That is too near five minutes on two cores, so the limit is 0.7 s.
About 370 tests that were newer than the measurements added over 700 s, so `make test` now says when `make durations` is due. We first guessed 0.1 s for an unmeasured
test, which put several of a minute or more into one job. The guess is now 5 s.

## Smaller gains

| Change | Gain by itself |
|---|---|
| The Makefile unsets `PYTHONDONTWRITEBYTECODE`, which the test machine sets | Importing a node takes 0.8 CPU seconds for an edge node (1.1 before), 1.2 for a ledger (2.0) and 0.3 for a store (0.5) |
| `compileall -j 0` in place of pip's compiling on one core | Not measured by itself. With pip's, `make setup` took 75 s on two cores |
| The heap is frozen after collection, as in a node | Not measured. It is meant to shorten the pauses of nodes that run within a test's process |

The simulations have no hot spot. In one seeded run no function took over 5% of the time, and garbage collection took 6%.

## Compiling the kernels is not faster yet

The kernels of the demo and the tests take 111 s on two cores. The aim was half of that. The profile is flat, in CPU seconds:

| Phase | Reducer | Verdicts |
|---|---|---|
| LLVM's passes on whole modules | 24.6 | 8.5 |
| Generating machine code | 24.1 | 8.4 |
| numba's lowering | 15.1 | 11.6 |
| Type inference | 10.9 | 5.5 |
| LLVM's passes on functions, and parsing | 11.0 | 7.3 |
| In all | 102 | 50 |

numba optimises each step of a kernel and generates machine code for it, with all that it calls, although only the kernel's code ever runs. Leaving that out could save
at most the first two rows. It needs numba's private classes, and the first row changes the kernels' code, so it also needs benchmarks on a quiet machine. It was not tried.
