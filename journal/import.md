# Importing an archive

## The problem

A centre could not bring in its existing petabytes. `ingest` scans every file and then reads it again, one bad file refuses its folder, a repeat sends everything, and an FDB needed a script with temporary files.

## Attaching files in place was rejected

A trial let the kernel read an FDB's data files through an index of their own, with 87,656 fields of 20 kB. The values were exact, and the index took 2.5% more disk.
But a point then needs 87,656 reads where the sealed form needs about 100, which is some 580 s of a hard disk. Making the index reads every byte once, as an import does. And an FDB's purge could delete acknowledged fields.

## The design

| Question | Choice | Why |
| --- | --- | --- |
| How to list without reading values | The file's headers and gaps go through the usual `Splitter`, with zeros in place of the values | The rules for padding, tar files and damage stay in one place. A first plan had a walker of its own, which would have sent every padded GRIB 1 file to a full scan |
| What cannot be listed that way | It is read whole by one worker, file by file, and then takes the same path | That scan also gives the exact error of a bad file |
| Where to resume | From the site's keys | A file of progress can be lost, or outlive the steps that it lists. The price is that other bytes under a known key go unseen without `--compare-bytes` |
| How to share the work | Consecutive steps, in equal bytes | Every N-th step would be stable as the source grows, but would scatter each run's cubes. So shares can move, and a last run without `--worker` closes any hole |
| A batch that is refused | It is halved down to steps, and each file's part of a bad step is tried as a dry run | The step stays out as a whole, and the right file is named |
| S3 | boto3 | It reads the profiles and variables that users have already. Each read names the listed version, so an object that is replaced cannot mix two |

A first version asked the site for keys that no stored field had, and took the `BadRequest` for a failure. Only the test of the FDB recipe, whose lake held other runs, showed that.
