# Heirs of a panel

## The problem

The brief promises one order through any crash, pause or split. Testers (models) gave one number to two updates with a plain split, with three tablets that woke from sleep, and with an emptied post. None needed an operator.

Two rules had been chosen for availability. [A spare forced a term](when-the-panel-dies-with-the-post.md) on the word of most of the site, and [a post left its panel](signs-of-life.md) after 15 s.
Each let a timer stand in for a proof. The second also spoilt the sure takeover, since a panel that had been left went on answering as if it had not. This entry reverses both, and [the patch](lost/forced-terms.patch) has their code.

## Options

| option | the post goes on with | a spare takes over with | verdict |
| --- | --- | --- | --- |
| Never leave a panel without two of it | Two of its panel | The panel | Safe. But a site with no spare stops when three tablets are switched off. |
| Leave it once every appointed spare has saved that | Two of its panel, or all spares | The panel | Not safe: a post need not know of a spare that was appointed offline. And a spare in its box stops the site. |
| Most of the site decides | Two of its panel, or most of the site | The panel and most of the site | See below. |
| **The panel names its heirs** | Two of its panel, or all spares heard in the last 15 s | The panel, if that names it | Chosen |

Only the last was built, so the comparison with the third is reasoned, and not measured.

The third is better in one case: a post that loses its panel and a spare at once goes on, if it still reaches most of the site. It is worse in four.
Every takeover must poll the site, which took about 20 s at 6,000 tablets, where the panel takes 3.5 s. A site with half of its tablets in boxes gets no takeover at all. A post with no spare needs a majority, where two tablets would do.
And two majorities may share only a tablet whose disk has been emptied, so every disk on the site would need a name that the others know. It is not clearly better.

[The design](../docs/design/panel.md#leaving-the-panel) has the rules. The 15 s is no proof of anything: it only says when the post asks its panel to drop an heir. A shorter time stops the post less often, and lets a spare that was briefly away take over less often. It was not tuned.

## Wrong guesses

- I began by keeping the forced term, with the rivals' answers as its condition. An answer is only a promise, and the rival can later bid higher on the old panel. It must save the new one. Once that is so, no new term is needed at all: the rivals' seats simply count in place of the members'.
- A term that opened without the panel began with a fresh one. If its post restarted before the rivals had saved that, it could use it as though they had. So a panel has no heirs until its term sits.
- "Every member has answered" looked like a proof. The model stranded an update in 5 of the first 82,000 walks: tablets answered, a post then led with them and lost its disk, and its blank answer completed the roll.
  The roll is now called again once every post's and spare's disk is known. `TestAnswersFromBeforeAPostLostItsDiskOpenNoTerm` shows it on the real ledger.
- I wanted a spare that is no heir to take over when only the post is silent. Two tablets that are then emptied would give that post its witnesses again, so it waits.

## The model

Its walks freeze, cut off, restart and wipe seven nodes, and end by trying every bid that any spare could make with any set of them. None of 200,000 strands an update. It catches 23 weakenings, half of them within 1,000 walks and the last by walk 100,143. In 300,000 it did not catch a post that goes by a panel which it has not saved, so that rule has only a direct test.
It uses the real `Chair`, but has its own copy of the poll's three rules. The storms in `internal/protocol/ledger` and the campaign check the real ones.

## Cost

The trials of campaign seeds 0 to 1,999 were drawn once with the old code, and run with both. Every 0.1 s, a run counted as stopped if no node said that it was accepting. No trial has an operator who answers a wait.

| trials | their time | stopped, before | stopped, after | stopped for the last 25 s, before | after |
| --- | --- | --- | --- | --- | --- |
| 1,328 with no standing spare | 51,139 s | 10,306 s (20.2%) | 10,546 s (20.6%) | 14 | 15 |
| 672 with spares | 35,343 s | 8,753 s (24.8%) | 9,728 s (27.5%) | 13 | 30 |
| All | 86,482 s | 19,059 s (22.0%) | 20,274 s (23.4%) | 27 | 45 |

The second run also had the other fixes of that hour, and rescuing terms could still accept. Of the largest rises, most are a post that dies for good with two of its panel. The rest are a spare that was away when the post died, and a restored post with a tablet gone.

A spare floods one message of 96 bytes every 4 s. An answer is 6 bytes longer. The post syncs each new panel before it counts a newcomer.

## What is left

| way to a branch with no promotion | why it stays |
| --- | --- |
| [A whole disk is rolled back to an image](bugs/post-restored-from-an-image-uses-numbers-again.md) | It has the bytes and times of a node that was switched off. A post with no spare must still start with any two tablets, and a member that was switched off must still vote. |
| [A post is rebuilt with an old roster](bugs/old-roster-among-tablets-that-have-not-heard.md) | Only making every emptied post wait for `promote` would end it. |
| [The post's folder is copied before its first start](bugs/rebuilt-post-starts-again-at-one.md), and both copies start beside unused tablets | Only a word from the operator at every first start would end it. |

The simulator's `old` disk was an image, and the checker excused any branch after one. It is now a copy of the files, as it always was in `tidecast cluster`, and excuses nothing.
