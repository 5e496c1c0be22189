# Large MQTT messages wait in the outbox

## The problem

A message of over 1 MiB was saved as a file of its own, and a loop put whatever the folder listed. That second queue had no order, no identity and no confirmation. A tester (a model) showed two losses, a wrong order and a hang in it. It also dropped a message's urgency and its mark.

## The design

Such a message is a record in a spool, with its payload, like any other. It is *withheld* from the lanes. When its turn comes and all before it on its topic are accepted, it is put as a file under its record's name, and only then counts as accepted.
The same step serves a message of 32 KiB to 1 MiB, which the state cannot take: if the topic has an older value there, a pointer replaces that. A file's pointer also carries its urgency and its mark.

## Options

| Option | Why not |
| --- | --- |
| A record that names a file beside the spool | Two things to keep in step through a power cut, and a low or failing disk needs rules of its own. A spool has those already. |
| A pointer for every long message | It needs no question to the post, but a camera's topic would double its updates, and readers expect one for each message. |
| A pointer in the form of an envelope, with `too_long` for a payload | It was built. Two load scripts, which read envelopes as the manual describes them, failed on it. Words are passed over like any other update. |
| A removal in place of the pointer | The screens sweep away all that the topic has drawn, and an urgent one reads as a cancellation. |

## A wrong guess

The first version put a file as soon as its turn came. The model, in which a third of the readings are files, then repeated 4 of 20,277 with no mark: a kill fell between the put and the record's first save, and the broker's second copy got another name.
A file now waits for that save, as an offer does. 400 stories of each of three kinds then passed.

## What it costs

- Later messages on a topic wait for its file. At another machine's broker all later confirmations do, and readings stop once 32,767 are unconfirmed.
- Files have [spools of their own](bugs/rollback-strands-readings-beside-a-file.md), of format 4, which earlier releases leave alone.
