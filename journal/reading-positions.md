# Reading the positions that people have

## The problem

A sheet with columns for degrees, minutes and seconds was read as degrees alone. Every place fell on one spot, and a
site 7 km wide "needed no relay". The reader took the columns that it knew and dropped the rest without a word. GPX,
KML and My Maps' CSV were refused.

## Options

| Option | Why not, or why |
| --- | --- |
| Learn more headings, and nothing else | The next unknown heading, such as "Minuten", gives the same wrong answer. |
| Refuse any column that is not understood | Nearly every real sheet has a crew, a phone number or a note. |
| Learn headings, check what the cells hold, and account for every column | Chosen. |

No one of the three checks is enough. Headings give the usual forms. The cells catch the unusual ones: a column of whole
degrees with numbers beside it, a column of only E and W, or a file in which every position is a whole degree. Those
are refused with the column's name. What is left is listed as not used, in the first line that the planner prints.

A row may give its position twice. My Maps keeps the imported latitude and longitude beside its own WKT, so they can
differ once a pin is dragged. Both are read, and must agree to 30 m.

One cell with both angles has no fixed separator: `51,5, -2,6` has three commas. The reader tries every split, and
takes the cell only if exactly one reading results. `51 30 2 36` has three, and is refused.

## What went wrong

- "S" means seconds in `lat_d, lat_m, lat_s`, and south in "Latitude (S)". The first version would have read
  "Lat (D M S)" as southern, which mirrors a site and keeps every distance. The plan now prints the post's coordinates too.
- "Lat error (m)" looked like a column of minutes. Minutes under a loose heading must now follow a column of whole numbers.
- Of 186 variants of four files, as spreadsheets and editors save them, none was misread. One ordinary form was refused:
  whole degrees written `51.0`, as data tools write them. It is now read. Seconds written `5E-01` are still refused.

Excel's default CSV is in a code page that depends on the computer. Guessing it would turn some names into others, so
the planner says which line is not UTF-8, and how to save the file. It does so only where the bytes matter. GPX and KML
declare their encoding, and are read in it.

A geometry library was looked at for WKT. Only points are wanted, which is one pattern, so it was left out.

## What one loss costs

The search removes every relay that it can, so a plan is fragile by construction. Planning for any one loss would be
another product, with many more relays. Instead the plan takes out each tablet and relay in turn, mends the links as the
mesh would, and names those whose loss matters. That is one short search for each node, run in parallel.

| 800 places over | Relays | Nodes whose loss matters | Plan | Plan and losses, on 4 threads |
| --- | --- | --- | --- | --- |
| 2 km | 0 | 0 | 2.7 s | 7.2 s |
| 16 km | 0 | 0 | 0.06 s | 1.1 s |
| 28 km | 42 | 232 | 0.2 s | 1.4 s |
| 45 km | 480 | 1,022 | 3.5 s | 4.6 s |

These are single runs of `BenchmarkPlanFor800` on a busy machine. The search is limited, so a loss may be listed that
better links would make up for.

## From updates to packets

With compression, a rate in updates says little about the cut that it needs. A fixed ratio would be wrong by a factor of
two among real feeds, and by far more for photos, so the default stays one packet an update. `--sample` runs the site's
own updates through the post's packer, once through. Repeating a short sample would let it compress against itself.

| 600 a second, on four places | Packets a second | Relays | The trial's worst tablet |
| --- | --- | --- | --- |
| No sample | 600 | 5 | Not run |
| River gauges | 15.7 | 1 | 599 |
| Positions | 16.5 | 1 | 600 |
| Earthquakes | 30.2 | 1 | 600 |
| Outlines | 32.9 | 1 | 599 |
| All four, mixed | 31.0 | 1 | 598 |

The count assumes full packets, so it was also tried with nothing to spare: 1,300 mixed updates a second need a cut of
79, and through one of 81 the worst tablet got 1,297. The first trials all failed, for two reasons. The checker's rate
is in packets and was read as updates, and the simulator was allowed to shorten payloads that it took to be random.

## Edge cases

- In a spreadsheet, the names are under `name`, `title` or `callsign`. Positions can take any of these forms:

| Headings | Cells |
| --- | --- |
| `latitude` and `longitude`, or `lat`, `lon`, `lng`, `y`, `x` | `-2.61`, `-2,61`, `2.61 W`, `2°36.6′W` or `W 2 36 36` |
| `lat deg`, `lat min`, `lat sec`, `N/S`, and the same for longitude | `51`, `30`, `45`, `N` |
| `position`, `coordinates`, `location` or `lat/lon` | `51.5125, -2.61`. Latitude comes first, unless the heading has another order, such as `lon/lat`, `x, y` or `E, N`. |
| `WKT` | `POINT (-2.61 51.5125)` |

- Lines, areas and tracks are left out, and the planner lists them. Places with no name, or with the same name, are numbered.
- The planner looks for "Post" or "Command post" in a place's name or in another column, and then for "HQ", "headquarters" or "ICP". If it finds none, it takes the first place in the file, and says so.
