# What a takeover may show a reader

A tester's script checks a record of real nodes under random faults. It expects a notice, or an update marked as recovered, only after it has itself promoted a node or replaced a post's disk. Since spares take over, it fails in two ways.
These verdicts come from reading the script, the code and the promises. It was not run again for them.

**`unknown_term` in a split: the script is wrong.** It counts every notice but `branch` as causeless, even after its own promotion. A reader that takes the later post's cursor to the side where the earlier one still accepts can be
served, which splices two histories, or left waiting in silence, which was a bug, or told. "No notice" is owed for a post that has died. Two posts that both accept need a forced step, and readers are then to be told.
An equally strict check allows it only while the site is split, or just mended, with a post at work on the reader's side. After a plain takeover it is still a fault. Of seven failing runs, three had their timelines read.

**A recovered tail after a sure takeover: the script is wrong.** The old post had signed updates that nobody accepted or read. Their offers ended as unknown, so they may be delivered. Unmarked tails are kept, and
the mark tells a reader that they come late. No number is used twice, and nobody gets a notice. To drop the mark would let an old value replace a newer one.
An equally strict check allows it only if no publisher was told, and no reader was given, the update's first number. The script must also count a forced term as a cause of a branch.

## Other verdicts of the same reading

| what happens | verdict |
| --- | --- |
| A post with a spare pauses 15 s when it loses three of its panel. | A chosen price, which the last release did not pay. It cannot tell this from a split, and going on at once makes a branch of each short one. No promise is due for 60 s. It [now waits](signs-of-life.md) only if a spare is silent too. |
| The role takes 55 s to return under overload. | A limit, but for [10 s of it](signs-of-life.md). The stand-in accepts meanwhile, though a program that knows only the first post waits. |
| A death takes 65 to 145 s to show with 6,000 tablets. | A limit, set by the reports' share of the links. |
| A group that touched the post by one link says "cut off" when the post dies. | A limit. All that it sees is the same as when that link fails. |
| `rp_filter` keeps subnets apart. | A limit. The kernel drops the datagrams first, and the status names the cures. That a way round needs privileges is still from memory. |
| A tablet that the post needs sheds on one proof when the second copy is late. | Upheld. A copy that may never come cannot be awaited without stopping the site, and the one proof is from a disk that keeps everything. It gives way at its quota, which may be before its disk is full. |
| A table keeps no removals. | Upheld. Only a recovered update can be older than a removal, and the log is read again from its fork before it counts. The cost grows with the split, and was not measured. |
