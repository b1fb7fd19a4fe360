# N2017: a pyFAI sparse file was blamed on its mask

**State.** Fixed.

**Found by.** A model that used 0.6.0 with facilities' files.

**How it showed.** The refusal named the mask. Following its advice made the background curves pass for a frame.

**Cause.** Any signal of two dimensions was taken for one frame.

**Fix.** A signal whose NeXus `interpretation` is `spectrum` is refused. If it belongs to a sparse file, the message says how to make frames from it.

**Test.** `test_a_stack_of_curves_is_not_taken_for_a_frame` in `tests/adapters/test_file_fields.py`. A file that pyFAI itself wrote gets that message too.

**Cost.** None.
