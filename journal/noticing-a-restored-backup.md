# Noticing a backup that was put back

## The problem

A hutch that was restored from a backup looked like one that had lost power. With the link down it had to go on, and so began a second past. The frames of the first
were then in no result (N607), runs could be used again if the clock was wrong (N640), and the versions of results could fall (N641). Three rounds of fixes had softened each of these, and cured none.

## The decision

Tell the two apart, and let only the restored hutch wait for the archive. The system stamps each file with the time of its last change (`ctime`), and a copy cannot keep that.
Each edge node writes a marker file and notes its stamp. If a node that answers has a copy, and none is known to have its original, the store waits.

| Option | Why it lost |
|---|---|
| Wait for the archive at every cold start | A power cut while the link is down would stop the beam time |
| The marker's inode number | A file system gives freed numbers out again, so `rm -r` and `cp -a` can bring the same one back. Copying over an existing file keeps it always |
| A marker that is written once | `rsync` into the old folder skips a file that has not changed, so its stamp survives the restore. The marker is therefore renewed every 5 s |
| The stamp of the `watermark` file, against a time in its last line | It needs no further file, but compares two clocks, and only three nodes of a large hutch write that file |
| The file's time of birth, which `chown` leaves alone | Python 3.11 cannot read it, and not every file system has it |

These were reasoned, not measured.

## What else looks like a copy

| Operation | What happens |
|---|---|
| One machine is restored, replaced or moved | Another node has its original, so nothing waits |
| All folders are moved one by one under beam | A node adopts its folder as soon as an agent uses it |
| All are moved, or `chown -R` runs over all, while the hutch is stopped | The store waits only if the archive is away too. Deleting `origin` ends that |
| One archive node or rack is dead at that moment | The others are enough, since they hold the second copies |
| Folders of 0.6.0 and before | They have no marker, and start as they did |
| A drill's loss of power | It used to truncate every file, whole ones too, which changed their stamps. It now leaves those alone |

A node keeps saying that its folder is a copy until an agent has opened the store. Otherwise a second restart would have hidden the restore.

## On real processes

A hutch was copied with `cp -a`, took a second run with a move, and was replaced by the copy while the archive was stopped. It gave no result, and the agent's alarm named the copies.
Once the archive had started, the later epochs came back with the same counts, and the new series got a higher run. A plain restart with the link down did not wait.
A second model got the same with `rsync -a --inplace --delete`. It also copied an ext4 image while that was mounted, as a power cut leaves it, and the folder passed for the original 6 times of 6.

## Cost

Each edge node replaces two small files every 5 s, on another thread. That is four syncs, beside the 200 of a node that keeps the watermark. A restore with the link down needs a new experiment to take data.

## What is left

A snapshot of a block device or a virtual machine brings the stamps back too. So the rules for another past stay, and their tests now stand for that case.
A backup that is less than 10 s older than the stop, and is put back with `rsync`, may pass for the original, since each of the two markers lasts that long. A cluster without an archive has nothing to wait for.
