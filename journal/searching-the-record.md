# Searching the record

An inquiry asks what one crew reported in one hour. That needed `jq`, and a reading of the whole record with every signature checked.

## Options

1. **Bisect by the packets' times.** Not built. Times are in no order: a clock is set, a spare has another clock, a recovered update keeps its first time, and a report
   may be sent hours before the post has it. Nothing stored bounds the times in a stretch, so any packet that is not read may hold a match. Sampling has the same fault.
2. **Store each segment's least and greatest time.** Not built: one tablet whose clock is hours out would stretch every segment's range.
3. **Look at every packet's record heads, and check signatures and unpack only where something may match.** Built first. A node's folder and an older stick still need it.
4. **An index on the stick, with a list of the ten-minute slots in each 1,024 packets.** Built second: see [below](#the-index).

At first 3 unpacked every labelled update to find when it was sent, and read 316,000 updates/s, not twice as fast as printing all. Only reports have that time, and each is
counter 1 of its own publisher, in every release that has reports. Unpacking only those gave the second row below.

## Figures

`BenchmarkSearch` in `cmd/tidecast` (the first two rows) and in `internal/host/stick` (with `-updates 360000`; it prints nothing). Each has 360,000 updates, in the page cache, and asks for one part in 72.
Three runs each, on a heavily loaded machine.

| Record | One part | All |
|---|---|---|
| Readings, packed tightly | 0.15 to 0.29 s | 2.1 to 2.3 s |
| The same with a subject | 0.07 to 0.11 s | 1.8 s |
| One update in each packet | 0.60 to 0.69 s | 3.5 to 5.0 s |

By extrapolation, three days at 10 packets/s take 5 s, and at 200 packets/s about 100 s, if the disk keeps up. Crews' reports must each be unpacked, so expect the first figure of 316,000 a second for them.
`--text` alone unpacks and checks everything, and so does saving a file that was put.

## The index

Option 3 takes time in proportion to the whole record. `export` now reads what it has added once more, and notes every slot in which anything was sent or received, and whether anything is urgent.
A running node keeps no index, since that would have cost its loop an unpacking of every report, and another file to keep true through trims and branches.

The index names the term that it was made in, and counts only as far as the stick's history still shares that. A part that has since lost packets is read as before, so its gap is reported.

The record had 5,184,000 full packets (6 GB), in 72 equal hours. The command was `read --csv` for one hour, after the files were dropped from the page cache, with a load average of about 110 on 32 cores. Both gave the same 72,000 rows.

| | Three runs, alternately |
|---|---|
| With the index | 6.6, 6.6 and 6.7 s |
| Without | 21.6, 18.6 and 16.8 s |

What is left is checking and printing the hour itself, which had binary bodies that the table must escape. From the page cache, `--json` took 2.4 s, and `--sender` with no match 0.26 s. A period with nothing in it took 0.06 s, from the disk.
The index took 14 s of an export of 133 s. Three days at 200 packets/s would be 60 GB, for which there was no room. Each of these figures should then be ten times as large.

`TestASeekGivesWhatAFullScanDoes` sets the clock at random, makes a branch lose, and cuts a hole. It fails without the times of sending, without the check of the term, with a slot's edge misplaced, and with a leap over a hole.
It first showed that the two differ in one way: beside a hole, a full scan counts an update as missing whose end is there, and a search that sees it to be of another hour does not. Both report the hole.

A stick that holds a branch was also read to its end after each search, for the branch's recovered updates. That now stops at the last of them. It is still a full scan while any has yet to come back, and so is `--files` if a file that was put matches.

## What it gives up

A packet that is passed over has only its checksum checked, so a forger could move an update out of the period unnoticed. `--site` already means "be sure", and so turns the shortcut off.

## Edge cases

- So that a spreadsheet takes each text for one cell, one that has line breaks or binary data or starts with a quote is in quotes, with its own quotes doubled and the rest escaped as in `\n`. One that could pass for a formula gets a `'` before it. `--json` gives the exact bytes.
- `--files FOLDER` also saves every version of every file, as `FOLDER/NUMBER/NAME`, where the highest number is the last that was put. While it works it needs room there for all of them twice.
- A stick that has both sides of a split gives the winning side as its stream. The updates that only the other side has follow it, marked `stranded`.
- Around an altered packet `read` leaves out up to 64 packets, says so, and exits with 1.
- A day alone is the whole day, and `--until 15:00` is on the day and in the zone of `--since`. A clock that was wrong gave its updates wrong times, and they are found under those.

| Flag | Keeps |
|---|---|
| `--sender NAME` | Reports of the tablet that was enrolled under that name, or had that call sign when the post took the report. Case and punctuation do not matter. If there are none, the command lists names that it met. |
| `--since TIME`, `--until TIME` | What was sent or received from the first time up to, but not at, the second. So a report that waited out of reach is found by either time. |

| Columns | Meaning |
|---|---|
| `sent`, `received` | In UTC: when the tablet queued a report, by its own clock, and when the post took it in, by the post's. |
| `sender`, `call_sign` | The enrolled name, and the call sign if that was another. The post's own updates have neither. |
| `latitude`, `longitude`, `fix_age_s` | The place in a report from the map, a position or an ATAK event, and the age of a fix that was not fresh. |
| `kind` | `position`, `sos`, `safe`, `note`, `photo`, `file`, or an ATAK event's type. |
| `text` | A report's words, an ATAK event's name and remarks, or else the whole update. It is escaped as above. |
