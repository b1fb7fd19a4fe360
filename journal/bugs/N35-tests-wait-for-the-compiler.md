# N35: tests ran out of time while they waited for kernels

- **Found by** a run of the suite on an overloaded machine.
- **How it showed:** Three tests hit their limit of 300 s inside a first warm-up.
- **Cause:** The first tests of a fresh clone pay for compiling, which recent fixes made longer. One test also kept several BLAS threads
  spinning.
- **Fix:** `make test` compiles the common kernels first, and each test process has one BLAS thread. No limit changed.
- **Test:** None of its own.
- **Cost:** None.
