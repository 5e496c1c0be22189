# Reading the manual back

**This test was model-read. No person has read the manual in this way.** A model knows more of the field's words than a volunteer does, so it will
have passed over things that would stop one.

## The problem

Whoever writes a page knows the code, and so cannot see what the page leaves out. The link checker and the drill show that a page's links and commands
work. They do not show that anybody can follow it.

## The test

1. A model that had not seen the code read the README, the changelog and every page under `docs/` but the one on performance: 32 files and about 51,000 words.
   It read the operating pages as a volunteer would, and the others as a new engineer.
2. It wrote a short note of what each page says, and of each sentence that it could not follow or had to guess at.
3. Only then did it run the commands, and read the code behind the sentences that it had noted.

## What came back wrong

The outline of every page came back right, and every command that was tried worked as typed. The trouble was in single paragraphs, and nearly all of those
were about rare cases.

| Kind | Example | What was changed |
| --- | --- | --- |
| False or outdated | The promises page said that one of two copies of a post is fenced. Both may be. The glossary named an API error, `trimmed`, that no node gives any more. | Corrected from the code. |
| Advice that could do harm | For a folder with another site's log: "Empty `log/`". That may be the only record of that site. The map's page had you publish a made-up flood, with no word that every crew would see it. | Move the log. Try the map only on a practice site. |
| A rule with no reason or example | "So that word must be from a later round than the tablet's own last answer, or from a roomier member in the same round." | First show what goes wrong without the rule, and then give it. This was done for shedding, void terms, polling, revoking a post, resuming a publishing stream and the governor's last two limits. |
| Several facts packed into one sentence | "Three copies need room for the stream twice among the tablets, or once if there is a spare." | One fact to a sentence, with real sizes. Lists of cases became lists or tables. |
| A pronoun that points at nothing clear | "If it happened with no post in reach". "If only one was promoted, it is the other." | Name the thing. |
| A word with two meanings | *Hole* meant any gap on the storage page, and only one that nobody can fill in the glossary. *Card* was a memory card and a network card. *Stream* had three meanings, and *place* four. | One meaning was reworded. Where both are the field's own words, as with *batch*, the glossary gives both. |
| A word that was never explained | Wire number, token, offer, counter, sighting, fade, stale time, and to "renew" a stick | Explained where first used, or replaced. |
| How it works, in place of what to do | The page on networks listed timers, and did not say what to do about any of the troubles that it named. | It now has a table of messages and what to do. |

The pages that came back best all start from an example: the scheduler's river and ring, choosing links, history, and the checker. The worst were the second half
of durability, the end of the governor, revoking a post, and networks. Each of those stated rules in the order in which the code applies them.

## What was run

These ran as the manual gives them, on loopback:

- The README's demo, and its site of three nodes.
- The HTTP examples of publishing and reading, and the map with its made-up flood.
- `site add`, `spare`, `list`, `revoke` and `upgrade`; `export`, `import` and `read`; `plan` on the page's own three places.
- The example radio, the example scenario, and the test event for `cot-in`.

The flags in the pages' tables were compared with each command's help.

## What was not tested

- The steps that need systemd, mosquitto, Prometheus or ATAK were read, and not run. Nor were the drill and `go test ./...`, which CI runs.
- Most figures and limits were taken on trust. Only those in a sentence that was rewritten were compared with the code.
- The pages that were rewritten after this reading have not been read afresh as a whole.

## A second reading

After the changes to history, the governor and the ledger, a model read the changed passages in the same way, and then the code behind most of them. It ran no commands from the pages.

| What came back wrong | What was changed |
| --- | --- |
| "If every tablet tells the post that it lacks a part of the log, the post stops looking there" did not say that keys are then forgotten, and that old input can be published twice. | The page says so. |
| `new=true` read as a flag to leave on. On a retry it can publish an update twice. | The page says when to leave it out. |
| Pages that nobody had touched were out of date. The governor's still counted a shortfall in frames, and the table of messages had no withdrawals. The operator's pages lacked a new site's wait, and the command line's lacked `--forget-keys`. | Corrected from the code. |
| The first of the architecture's four rules forbade what a post now does with a tail that it never accepted. | The rule names that case. |
| Rules with no example again: which gains a link passes on first, when the post leaps, a lane's window, and two rows on when a tablet presses. | Each has numbers, or names who does what. |
| *Leap* had three meanings, *round* and *window* four, and *lane* two. *Urgent* was also used of history. | *Leap*, *round* and *lane* have one each. The glossary says of each window whose it is. The package `ledger/press` still shares a word with pressing, and the glossary warns of it. |
