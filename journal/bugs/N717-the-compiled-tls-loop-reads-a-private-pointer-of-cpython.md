# N717: The compiled TLS loop reads a private pointer of CPython

**State.** Fixed.

**Found by.** A model that gathered the known bugs by reading.

**How it showed.** It once crashed Python 3.13.

**Cause.** The place of that pointer is no public interface.

**Fix.** The loop is used only on CPython 3.11 to 3.14, and after a trial connection. Any other Python gets plain `ssl`. All four have now
been tried.

**Test.** `tests/net/test_tls_loop.py` and `test_bulk.py` pass on 3.11, and on conda-forge's 3.12, 3.13 and 3.14, installed from the
checkout without `--editable`. No code changed for this record, so no test failed before.

**Cost.** None.
