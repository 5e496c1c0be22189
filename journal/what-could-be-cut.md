# What could be cut

## The problem

There were 171,353 lines of Go outside `_test.go` files, and the aim was under 157,035, the size of b07c86f4. No documented behaviour, check or stored format was to go.
Moving code into tests or other languages, joining lines and stripping comments would not count. [The edges](the-size-of-the-edges.md) had been searched already.

**The aim is missed.** The tree had almost no slack, so the rest is features.

## What was looked for

| Search, over the whole tree | Found |
| --- | --- |
| Functions that no program or test reaches (`deadcode -test`) | One |
| Names that only tests use, fields that nothing reads or sets, and arguments that never vary, by the type checker over all three modules | About 20 small functions through which tests look in, which stay. A few fields that are only written, and one constant. |
| Functions that share over a third of their runs of seven tokens, with local names ignored | 53 pairs, the longest of 22 lines. Most are declarations of commands or tables. |
| Runs of up to four statements that stand twice, likewise | Five commands that only gather others, and nothing else worth a function |
| Plumbing that a library does (`go fix`, `unparam`, and patterns for loops, waits and error returns) | Seven waits and wakes, one retry and one bounded read |
| Switches that are off by default, and code for old wires | `--allow-reports` and three headers. The converters read released formats. |

## What was cut

| Cut | Lines |
| --- | --- |
| Three tools whose figures are now only in this journal: [the rig that set crowds against NORM](lost/crowd-rig.patch), and [the sweep of links and the table of codecs](lost/link-sweep-and-codecs.patch). `git apply` brings them back. | 1,192 |
| The campaign's variants as one table. 18,000 seeds, with every pair of bits, draw the same trials. | 45 |
| The dead code and plumbing above | 97 |
| `--allow-reports` | 24 |

That is 1,358 in all, and other work added more than that meanwhile. The last two changed no record of twelve campaign trials and four scenarios.
Without the rig, nothing sets real nodes against NORM, or runs them over the kernel's own sockets on a channel that charges for air time.

**`--allow-reports` went because users gain.** On a site from before the fifth release an SOS waited until somebody gave the post that flag. The price is that a program of that age must now
check `sender`, which the upgrade steps say. The flag was accepted for one more release, and then went with an upgrade step.

## What was left alone

**The headers `Tidecast-Labels`, `Tidecast-Notices` and `Tidecast-Place`** cost about 15 lines. With labels always on, a reader that follows the released manual would take a label for the start of its update, in silence. No user would gain.

**One table for the floods** was estimated to save 450 lines. It was not built, after a reading of ten of them, since sending is already written once, as `Spread` and `Tell`. What is left differs in each:

| Flood | What is newer | One that comes too early | A new neighbour gets |
| --- | --- | --- | --- |
| Debts | More of a branch, or a later end | 64 for each link | All |
| Sightings | Either of two counts, merged | 1,024 in all, passed on | All, unless this node is revoked |
| Claims | A union, within a round | The last of each link | The union |
| Holdings | A round that wraps, for the 64 roomiest | Starts its round | The round alone |
| Panels | Term and serial | The newest of each link | The newest |
| Canvasses | A round within a run, with 8 ended runs | Dropped | Nothing |
| Calls | Term and round | The last of each link | An open one |
| Vigils | A number within a life | None can be | Nothing |
| The post's name | A handshake over hearsay | The last of each link | The name |
| Speakers' keys | Serial, then secret | 1,024 for each link | The recent ones, and the common one |

By reading, keeping early ones and greeting take about 110 lines in all. A table with those choices would be as long, and one with fewer would change what elections and recoveries do.
**The wrong guess** was to count whole files as flooding. Most of each is its own judgement.

**Fetching ahead in the simulator** is 343 lines, and [without it 600 nodes cost 38% more](simulator-windows.md).

**A spell is judged twice** where a run may choose its rule for catching up and breaks the first. The rules differ in which tablets count as current, so they share no figures. The first used to leave its note as well.

## What the rest would cost

The sizes are measured. Each is a whole part, and each has users or finds faults.

| Part | Lines | Price |
| --- | --- | --- |
| The audit | 7,400 | One of the two records of real clients under faults |
| The map | 5,000 | Crews without ATAK have no screen. |
| `cot-out` | 3,600 | ATAK has no server. |
| Following a log file | 3,900 | `publish --follow` |
| The MQTT bridge | 3,400 | Sensors need a program of their own. |
| Group frames | 2,400 | A crowd on one Wi-Fi gets a copy for each tablet. |
| Converters, in `upgrade*.go` | 2,000 | What users stored no longer opens. |
| The baselines | 950 | The three failures can no longer be shown. |

At least three of the first five would have to go. Three redesigns would keep the features, and by a reader's estimate save 1,200 lines between them: acknowledgements as updates,
one cache for all fetches, and one uphill queue. Each changes what happens under faults, and none was tried.
