# N606: two archive copies on one physical disk passed for apart

**State.** Fixed.

**Found by.** A model that read the code and the journal of 0.5.0.

**How it showed.** By reading: two volumes behind a RAID controller or a hypervisor may be one disk, and the edge trimmed on them.

**Cause.** Each block device was taken for a disk of its own.

**Fix.** All block devices of a virtual machine, and all behind one of the common RAID drivers, count as one. Declared racks still
overrule that. Two virtual machines on one host cannot be recognised from within, and need the same rack, as any two machines that
fail together do.

**Test.** `tests/net/test_devices.py`, `test_disks_that_may_be_one_count_as_one`, on a made-up sysfs. No real RAID controller,
LVM, btrfs or ZFS was tried.

**Cost.** An archive on one such machine now raises the alarm `racks`, and nothing is trimmed until its nodes are given racks.
