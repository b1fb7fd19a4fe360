# Reading slsReceiver's files port by port

## The problem

Five bugs (N2006, N2008, N2014, N2015 and N2016) were found by reading slsReceiver's source, and shown with files that imitate its own. Three were rules
that the reader of raw files had, and the reader of HDF5 files lacked. To find the rest of the kind, we built slsDetectorPackage 10.0.0 with HDF5, outside
the project. Its virtual JUNGFRAU server answered the set-up, and a script sent the UDP packets, so that the true pixels and the lost packets were known.

It wrote 58 runs of 8 frames. They cover both formats, both paddings, all three discard policies, one and two interfaces, one, two and four modules, several
files a port, a partial readout, moved rows and columns, a port that misses the start, and one or two regions of interest. Each frame was compared with the truth.

| | 0.6.0 | Now |
|---|---|---|
| Every frame right | 24 | 48 |
| Right, but for a frame that the receiver had overwritten on one port, which is masked | | 2 |
| Refused, as cropped by a region of interest | 4 | 8 |
| Refused, though it could be read | 17 | 0 |
| Wrong pixels, or frames that never came, without a note | 13 | 0 |

## The options

| Option | Result |
|---|---|
| Read the master's virtual dataset, and mask it by the headers | The plan, until the real files came. It would have passed all five scripts. But HDF5 cannot read that dataset once a run's last file is not full, or a frame was discarded (N2260). It is also only as long as the first port's count of frames, and joins the ports by their places in the files |
| Read each port's files, and join them as raw files are | Chosen. The HDF5 reader now only finds each port's records, and `sls_ports.py` holds every rule once |

## What surprised us

- The imitations closed the gap after a discarded frame. The real receiver leaves that record empty, so only a port that misses the first frame is shifted.
- It writes a frame at its number modulo `rx_framesperfile`, but opens the next file by the count of frames written. After a discard, it writes over an earlier frame.
- The mask of packets is stored as text that ends at a zero byte. h5py's usual reading converts it, and drops all packets after eight lost ones. So it is read in the file's own type.
- A region of interest can have exactly the shape of a smaller detector. Only the master's `Geometry` and `Pixels` tell.
- The refusal of raw words named `--ignore-field` with the field in backticks, and that option did nothing for these files. Both are mended.

Only version 10.0.0 was run. The keys of 7 to 9 come from their source.
