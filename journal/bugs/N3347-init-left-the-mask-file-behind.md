# N3347: `init` refused a geometry whose mask file lay beside it

**State.** Fixed.

**Found by.** A model that tested the operator's tools on real processes.

**How it showed.** It advised putting the file into a folder that it had just removed. It also took `e1,e2` and `e1:7400` for host
names.

**Cause.** Only the files of its options were copied, and host names were not checked.

**Fix.** It copies the mask and saturation files that lie beside or below the geometry, and checks each host name first.

**Test.** The last two tests of `deploy/init`. The finder's script passes.

**Cost.** None.
