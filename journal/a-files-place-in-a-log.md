# A file's place in a log

## The problem

`publish --follow` [proves a line new](proving-a-line-new.md) from the order of the log's files, but it took that order, and which files were the log's, from one witness each: names for the usual
namings, and file times for learnt ones. A tester broke each in plain use, and found five bugs. Two lost whole days in silence.

## The options

| option | verdict |
| --- | --- |
| A rule for each of the five | Not built. The tester's load script already had four more namings. |
| Order everything by the times in the lines | Not built. Many logs have none, and a clock that is set back would turn counted files round, which was a bug before. |
| Stop after every rotation that was not watched | Not built. It is the least code, but the manual promises that a stop needs no operator. |
| Fix every number in a name until it has been seen to vary | Not built. A month is first seen to vary in the very stop that loses it. |
| **Use each witness only where it cannot be wrong, and say when none is left** | Chosen. |

## How it decides

| question | evidence | with none |
| --- | --- | --- |
| Is it the log's? | It is named like a file that the log was seen to become. Only what the rotation added may vary, and a date in the folder. | A newer file with a like name, or a new naming and like lines, is named in a warning. |
| What is its turn? | Names that begin with the year, or count on without starting again. Otherwise the files' times, if they end with the log itself. | It warns that the order is not known. |
| Was it there before? | Its turn is before the file from which the naming was learnt. From then on it is known by its text. | Each file that is left out is named. |

A file that this moves past the last known one is not taken as proved: the post is asked about its lines.

## What the model found

A seeded logger has 14 namings, lines with or without times, a numbered neighbour, files from before the first run, zipping, and a clock that goes back. It is stopped for up to five days, around New Year.

| rules | failed |
| --- | --- |
| The direction of a count is that of most steps in time | 1 of the first 34 seeds |
| It is the one in which the clock goes back less often, counting the step to the log itself | 0 of 2,500 |

The wrong guess was that a clock which is set back spoils only one step of the vote. With three files, that step is half of it.

## Two more wrong guesses

A tester then broke two of the witnesses. The model had missed both, since its station was always `gauge1` and its lines were in UTC.

| guess | what broke it | choice |
| --- | --- | --- |
| The lines' times are better than the files' | [A 12-hour clock, and the end of summer time](bugs/follow-misorders-files-by-misread-times.md) | Removed. Reading zones and AM or PM would leave local times with no zone just as wrong. |
| The log's number names it wherever it stands | [`12.log` on the 12th](bugs/follow-skips-the-date-that-has-the-logs-number.md) | Only where the learnt name has it. Taking any one of several such places would let in a neighbour's January beside station `01`. |

A second model has stations with bare numbers, four kinds of clock and a change of naming. The earlier rules failed 14 of its first 34 seeds.

## Costs

- The code has grown by about 450 lines. Only the list of earlier files' times could be deleted.
- Earlier files of a learnt naming stay open and are in the position, like those of a usual naming.
- This is still evidence, and not a proof in logic. A logger that changes to a wholly different naming during a stop [leaves files that nothing ties to the log](bugs/follow-misses-files-of-a-naming-that-began-during-a-stop.md).

## Edge cases

- The default key of `publish --follow` stands for the machine, the path, the folder and the subject. So a run with no key and no saved position first looks for the log's lines in the whole stream, in case its folder has been copied, and stops if they are there with their times.
- Old files may be named like `gauges.log.1` or `gauges-2030-01-31.log`, be in a folder `old` or `archive`, and be compressed as `.gz`, `.bz2`, `.xz`, `.zst` or `.zip`. The command learns any other naming from the first rotation that it sees, if only numbers and English names of days and months vary in it. A folder may vary too if it begins with the year, as `2030/01` does.
- It names each file that it leaves out, such as one that was there before it learnt the naming. If the log is a link, a first run reads only earlier files whose names differ in their date, and tells you of others.
- Where names start again, as days of the month do, it goes by the files' times, and warns if those do not show the order.
- After a rotation that it has missed, it stops for any new file nearby with lines like the log's. It also says that it cannot know of files elsewhere, unless `--old-files PATTERN` tells it where old files go. If several logs share a folder, begin each old file's name with that of its log.

| If the logger | The command |
| --- | --- |
| Copies the log and empties it (`copytruncate`), or cuts off its first lines | Goes on after the last line that it read. Lines written between the copying and the emptying are lost, so it warns of `copytruncate`. |
| Rewrites lines that have been read, or puts back a backup | Warns you, and goes on after the last published line that is still there. |
| Leaves a copy beside the log, or brings back an old file | Publishes only the lines that the post lacks. |
| Adds lines to an old file | Publishes them, perhaps after newer ones. |
