# Input that could mean two things

## Bytes between messages

The splitter skipped anything without a message's end, so an error page cost a step one variable ([890](bugs/890-stray-bytes-skipped.md)).

| Option | Outcome |
| --- | --- |
| Look for known signatures in every gap | Misses JSON, `404` and plain text |
| Allow any short gap | `Bad Gateway` has 11 bytes, and a bulletin's header up to 80 |
| **Allow only what is known** | Padding, the WMO's and NOAA's headers, and record markers that state their message's length |

Of the real files at hand, three have bulletin headers, and all that were accepted before still are.
A message that a downloader left as zeros cannot be told from padding, so over 32 KiB of padding are refused ([2080](bugs/2080-zeroed-message-passes-as-padding.md)).

A plain tar had worked only because its headers were skipped. `tarfile` would serve paths, but not pipes or uploads.
So a filter passes over headers and notes, and each other member is judged as a file by itself. Compressed members are refused.

## A period with two ends

ecCodes leaves a period's stated end as it was when a date is set ([315](bugs/315-keys-that-collide-or-split.md)).
A 24-hour total that was moved by a day then looks exactly like NDFD's files, whose steps name the period's end.
So neither believing the steps nor believing the end is right, and the writer must say.

NDFD's was the only real file at hand whose ends differ, and its centre is exempt.
Periods in months or across runs get up to three days of leeway, and a fiftieth of their reach, since their steps are rough.
Such a period whose date was moved by less still keeps its stated end.
