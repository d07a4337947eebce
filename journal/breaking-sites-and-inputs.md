# Breaking the new rules for sites, inputs and rights

Each fix of format 5 had been tested by its author, on the example that showed its bug.
A model that had written none of them tried other inputs of the same kinds, and ordinary use that the last release accepted.

## Method

- About 100 framings and archives of real messages, 64 real GRIB files and 60 station tables went through both releases' readers, and the results were compared. So did 59 spellings of one table, through the new reader.
- About 70 statistics were asked of a running lake of each release, and compared with counts made by hand or in integers.
- The operator's manual was followed on loopback addresses. A federation and a local lake of the last release were upgraded, and then started without their disks.
  A catalog moved from SQLite to etcd, to other members, and back. `site create` and `up` were killed halfway, and a site was stopped just after a move.
- About 70 calls tried owners, publishing and chains of tokens, also on runs and tokens of the last release.
- In a copy of the source, one bit of sealing's scratch file was flipped after the proof, in two tries at two places. The third try sealed, and all 32 fields came back.

## Fixed

Each has a test that was seen to fail without its fix. "New" means that the last release did not have the fault.

| Find | New | Fix |
| --- | --- | --- |
| A rescue ended at a found period with two ends, by ingest's new check | Yes | It reads such a message as stored |
| A setup script that ran `site create` again, with the disks not mounted, made answers silently short | | The command leaves `created.SITE` beside the config, and refuses once that is there |
| Any length of zeros passed as padding, so a download that was never filled in saved a short run | | At most 32 KiB |
| A tar's member of zeros, or its link to a file outside, was skipped | | Each member is judged as a file, and a link needs its target |
| HTTP's byte ranges as curl saves them, some bulletins, and tars with long names or `../` were refused | Yes | They are read |
| Grid indices `x` and `y` were taken for degrees beside `XLAT` and `XLONG` | | Such a pair of titles rules them out |
| A column of hemispheres was ignored if one cell was odd, or said `Southern` | In part | Its title is enough for a refusal |
| A row of `°S` and `°W` above the header was skipped | | It counts as the units |
| `# lat,lon`, as NumPy writes it, and the unit `degN` were refused | Yes | They are read |
| With several forecasts in a request, a spell ended where the steps widen: 9 for 17 | | Within a forecast, only its own steps count |
| Revoking `admin` locked a local lake for good, and the command reported an error | | `up` replaces a token file that was deleted |
| `catalog move` with nothing to move ended in a traceback, and its route gave a stranger 400 for 401 | Yes | Both are refused as they should be |

## Left as they are

Two more were fixed afterwards: [`site create` on a site of the last release or from another machine](creating-and-moving.md), and [stored NaN reference values](stored-nan-references.md).

- Zeros in place of a message of under 32 KiB pass as padding.
- A second writer of an open run cannot replace even the variable that it added, and any writer can declare that run's schedule.
- A sentence above a table, such as "longitudes in degrees west", is a title, and is not read.
- A tar that holds a namelist, an empty flag file or another tar is now refused, as a folder is. The error names the member.

## Not checked

The web page in a browser, Polytope's dialect, NEMO's grid files, R and NCO, clocks, ZFS, real systemd, disks of version 0.1, and rights behind a cut.
No move was killed between two gateways: its folder was put back instead, as if it had been killed just before writing it. Bits were flipped in sealing only, and not in merges or repairs.
