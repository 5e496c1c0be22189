# Proving a line new

## The problem

[`publish --follow`](following-a-log.md) took every file for new unless a rule showed it to be a known one. Each gap in those rules repeated lines, and each
rule that was too eager skipped some. Testers found fourteen such cases, most under logrotate's usual settings.

## The options

| option | verdict |
| --- | --- |
| A rule for each case | Not built. The default would stay wrong, and the testers had five more leads. |
| Follow only inodes and renames, and stop at anything else | Not built. It is the least code, but `copytruncate`, compression during a stop and a rerun on another machine would all need an operator. |
| Keep a fingerprint of each line in the position | Not built. It is 200 MB a day at 300 lines a second, and another machine lacks it. |
| **A file is new only if a traced rotation began it. The post's list judges any other, or the command stops.** | Chosen. Ordinary rotation asks the post nothing. |

## How it decides

| A file is | if | and its lines are |
| --- | --- | --- |
| proved | the newest known file has become an old one, and this follows it | new, however alike |
| fresh | the log was seen empty, or has been rotated past all known files | new, unless their times show otherwise |
| unknown | it replaced the log, or there is no position | judged |
| stray | it is an old file out of turn | judged |

Lines count as published if they replay from the position, or are in a run that the list has only once and that is not periodic. A weaker match where a real history
would put one, at the list's end or of a whole old file, is a doubt. The command then stops, and `--in-doubt` answers it.

This is evidence, and not a proof in logic: any text could recur. It assumes that a line with a date and time, or a run that has never recurred, is not written
anew in another file. It also assumes that a file with the next name of the log's series comes from a rotation.

## What the model found

A seeded logger runs under the real logrotate, in 72 combinations of settings. Its lines have times, numbers, three levels or one word, and some days are quiet.
The follower is stopped, killed and cut off from the post. With times or numbers it also loses its position. Each reading must come once and in order, with no stop.

| rules | failed |
| --- | --- |
| The first draft, which passed the testers' cases | 81 of 1,000, some because the model looked only once |
| An old file is never written anew under a newer name | 5 of 1,000 |
| The position is saved before a new file's first line | 2 of 1,000 |
| A heading does not mark where publishing began | 0 of 6,000 |
| The same, once an operator also copies, trims and restores a log with times | 33 of 1,500 |
| A heading claims no other file's copy | 15 of 1,500 |
| The series has the original, and a short copy must agree where it overlaps | 7 of 6,000 |
| A file waits for an earlier one that has its next line | 0 of 6,000, half of them fresh seeds |

The wrong guess, made four times, was that a heading says something about a file.

## Costs

- The code has grown by about 1,200 lines, where the aim was less. No promise could be withdrawn.
- To judge a file, the post lists every line of the key, and new lines wait meanwhile.
- The position is synced once more for each file, and its format is 3. Format 2 opens.
- A log with no times can now stop the command, where it used to guess.
- A heading that is alone in its file may be left out or come again.

The matcher that this replaces is in [lost/aligning-by-a-clear-lead.patch](lost/aligning-by-a-clear-lead.patch).
