# 8.3: the warm-up test found no kernels on two cores

- **Found by** `make test` on two cores.
- **How it showed:** `test_no_kernel_is_compiled_after_the_warm_up` failed with an empty set of kernels, and passed alone.
- **Cause:** the test finds numba's dispatchers through `gc.get_objects()`, which leaves out frozen objects. Ledger and storage nodes call
  `gc.freeze()`, and with two workers their tests run earlier in the same process. Freezing after the warm-up makes the test fail every time.
- **Fix:** the test unfreezes before it looks. The product was right.
- **Test:** `verdicts/calls::no_kernel_is_compiled_after_the_warm_up`, which now freezes first.
- **Cost:** none.
