# Review of the design

The code's parts were written side by side. So a separate reading followed a request and a step
through it, drew the graph of imports, and searched for twins and dead code: with a detector of
repeated lines, vulture, a list of defaulted parameters that no call passes, and by reading.
`geometry`, `grib`, `query`, `frontends`, the tools and the C were searched but not read through.

A step passes through each folder once. A request visits `query` three times (parsing, matching and
judging) and `gateway/reading` twice (at the entry and at each site), as the design requires.
Repeated lines and dead code were rare. The twins were short, and differed in spelling.

## Changed

| Found | Now |
| --- | --- |
| `gateway` and `frontends` imported each other, the only cycle between folders. | `cli/serve.py` joins them. `tests/test_layers.py` reads the order from [the architecture page](../docs/architecture.md#folders). |
| `shares.py` held the calls, the snapshots, and one method that chose reads, priced them, special-cased reductions and packed batches. | `calls.py`, `shares.py` and `batches.py`. A reduction turns one `GridRead` into another, and the costs have names. Old and new gave equal reads, costs and batches on 3,000 random plans. |
| Four ways to write a draft and rename it. | `files.write_whole`. |
| Array types were defined all over (`Ints` and `Integers`; `Flags`, `Bools` and `Mask`), and runs were expanded in three ways. The client imported `geometry` for a type. | `model/arrays.py`. `Moment` and `Buffer` have one definition each. |
| `sharing.py` beside `shares.py`; a second `describe` on the write path; `fields[3]`. | `admission.py`, `key_of`, `rows`. |
| Gateways' URLs were listed in three places, and a table's title was never passed. | `LakeConfig.urls`; no title. |
| An answer listed sites in the order of their replies, so a message varied and a test failed by chance. | The order of the request, or of the config, unless a share restarts. |
| The formats page described an older checkpoint, and said that every unknown version is refused. | It says what each format does. |

## Left

- **A catalog in etcd under another version's prefix looks empty, and is not refused.** Nodes'
  copies of the log carry a version too, but the next format should look for older prefixes.
- Pieces, runs and table rows are int64 matrices with named columns, and widths appear as bare 5s
  and 6s. Record types would read better, but these are stored formats on the hottest path.
- `Shares`, `Subscriptions` and others register their calls in `site.handlers` as they are made, so
  no one place lists what a gateway answers, as `Node.handlers` does for a node.
- `Site` is passed whole to every part of a gateway, which hides what each needs.
- `Append` is both a node's call and a catalog record, and `Volume` both a node's files and a
  catalog row. `upload.py` and `commit.py` each see only one `Append`.
- `grib` imports `query` for the spelling of keys, which could live in `model`.
- About ten loops wait for a condition until a deadline. Each ends differently (raising, killing,
  or going on), so a shared helper would need a callback for each.
- `bench/render.py` lays out tables and sizes by hand, where `rich` would do. Changing it would
  change the benchmark's output.
- `catalog/supervisor/raft_log.py` decodes protocol buffers in 20 lines. A library would bring
  etcd's schemas and generated code for a handful of fields.
- `client/files.py` and the series copy keep their own drafts. They stream large files or folders.
