# One format number, raised when every process reads it

## The problem

The release decodes records, checkpoints and calls with MessagePack structs that pass over fields
they do not know. An old gateway that wrote a checkpoint would erase any new field, and one that
applied a record without its new field would come to another state than its siblings. Its only
check is the first byte of an entry or section, and the names of the folders beside a node's data.

## Options

| Option | Why not |
| --- | --- |
| A flag for each feature | Every combination is a format to test, and a release brings its features together. |
| A command that the operator runs | It is forgotten, or run too early. The site can see for itself. |
| Move once the processes that are up are new | One that was down comes back as the old release. |
| Move once all in the config are up and new, and make the old ones stop | Chosen. A dead node holds the move until it leaves the config, and status names it. |

## Making the release stop

It cannot be changed, so only what it already refuses can be used.

| Old process | What stops it |
| --- | --- |
| A gateway | Entries and sections start with byte 2, from the `Upgrade` entry on. |
| A node on its own disk | An empty folder `v2` beside `v1`. Renaming `v1` would have stopped it too, but moves files under a running node. |
| A node on an empty or older disk | Its heartbeat now starts with a bare number, which it cannot decode. It counts as down. |
| A gateway of another site | The same number before any call that sets a field which it would pass over. |

For calls the first idea was to look at what the peer's last heartbeat said it reads. A peer can be
restarted as an older release between two heartbeats. The leading number needs no state.

## Which record needs which format

Asking each record to declare it is easy to forget. `catalog/entries.py` has the number of fields
that each type had in format 1, and anything else that is set needs format 2. The walk costs
nothing after the move, since it is skipped.
