# What the code assumed of disks, etcd and NFS

Each of these was found by reading the code against the source or manual of the service.

| Assumption | What is so | Now | How it was checked |
|---|---|---|---|
| Another `st_dev` is another disk | Partitions, volumes and subvolumes differ too, so the edge trimmed on one real copy | `net/devices.py` follows sysfs down to whole disks, and nodes that share any form one group | A made-up sysfs, and one real virtual disk. No real LVM, btrfs or ZFS |
| etcd returns a range of any size | Before 3.4.17 its gateway refuses over 4 MiB | Pages of one revision. A page that is too large is asked for again with an eighth of the keys | etcd 3.4.16, with 10 MB |
| A rename is durable | Only once its folder is synced | One function renames for the cluster file and for exports, which had the same mistake | The order of the syncs. No real loss of power |
| A read-only file can be locked exclusively | Not on NFS | The holder opens it for writing, and the probe takes a shared lock | A `flock` with NFS's rule. No real NFS |

Rejected:

- **Naming a disk by all that is connected to it in sysfs.** A system partition mirrored over two disks would join them, though each has a data
  partition of its own. Nothing would ever be trimmed on such a machine.
- **Pages of a fixed number of keys.** Values reach 1.5 MiB, so only two keys a page are safe, and a long shift has over 100,000.

## Tokens of an experiment

`experiment new` kept both tokens. Random new ones would differ between machines that each run the command, and a machine that only gets the
cluster file would keep the old ones. So they are an HMAC of the experiment's name under the hutch's secret, and an API node writes them as it starts if
`tokens.experiment` names another. They stay in files, so that a token can still be changed by hand. Deriving them from the old tokens was rejected,
since the last team knows those.

## The version of the small files

The watermark, the fencing term, the members and the settings each seeded their checksum with their format's version. A raised version would have read as
damage, and damage reads as "nothing kept". `net/checked_file.py` now has the one format, with a fixed seed and the version inside the JSON.
