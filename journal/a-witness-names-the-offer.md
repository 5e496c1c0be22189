# A witness names the offer

**Decision.** At a broker that allows only subscriptions, a reading's witness is named after the seal, the delivery, and the offer's publisher and counter. A successor finds that name and makes the same offer.

## The problem

A witness used to vouch for a mark in the stream, [which a split hides](bugs/takeover-in-a-split-with-only-witnesses.md). A post takes a publisher's counter once even across a split, but only notes told the successor of those.

## How it is found

Subscriptions cannot be listed. A bridge can only ask whether one exists, which ends it. But a wrong guess changes nothing, so little is written and much is guessed.

- A *signpost* spells out a publisher's name and first counter, a bit to a subscription. It serves 1,024 offers.
- One clue says that a delivery has a witness, and another in which 32 counters it lies.
- Once a reading is accepted, its witness says that instead.

Only the witness is proof. A clue that is wrong or missing can repeat a reading, and cannot lose one. Each connection has a new seal, so nothing that an earlier one left half made can count.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| The rescue takes the second copy for [an echo](echoes.md) | Id and content do not tell it from an earlier equal reading, so the broker must still pass on a number. Echoes also have exceptions of their own. |
| The packet id as the counter | Offers do not go in the broker's order: topics take turns, and change lanes. |
| Pages of notes, a bit to a subscription | Would delete the most code. But a reading takes over 20 subscriptions, and mosquitto searches them all for each request. |
| Three subscriptions for each reading | Chosen. With the stream hidden, 92 of 200 modelled runs failed before, and none does now. It adds code. |

## What went wrong on the way

- **One filter to a packet.** A backlog of 43,000 took 22 s, from 9 s. Allowing 128 or 256 on their way gave 30 s and 18 s. With several filters to a packet it took 21 s, beside 18 s for the earlier build.
  These are single runs on a very busy machine, so the cost lies somewhere between a fifth and over double.
- **The seal stayed broken for longer.** Six kills repeated 765 of 76,480. A folder that finds its own seal now makes the next at once. A successor's window is still wider than it was:
  side by side, with each kill within 4 s of a start, runs repeated 0, 301, 619 and 713, and the earlier build 89, 124, 160 and 203. They were not traced one by one.
- **An offer with no witness waited for room that those behind it held.** It now passes the limit (`TestAnOfferWithNoWitnessDoesNotWaitForThoseBehindIt`).
- **A topic's turn could come 65,535 deliveries ahead of the acknowledgements,** where a successor never asks for its witness. Such a reading now waits.
- **Two runs stopped with thousands unpublished.** We blamed that wait for room, wrongly. In the one that was traced, witnesses were unconfirmed for good: they had gone while the broker was slow, and nothing followed them.
  The earlier build had that hole too, and also stopped in one run. Such news is now followed up (`TestAWitnessThatIsSentWhileTheBrokerIsSlowIsConfirmedAfterwards`).

**Left slow.** After kills, both builds can pause for some 7 s. A reading that is taken anew goes last and holds up the acknowledgements, so witnesses pile up, which probably is why.
A connection that breaks while it reads the witnesses leaves the rest of them at the broker until the session ends.

## Two copies

With one copy, a single break while it was read repeated everything on its way. Now a successor reads the first copy whose seal is whole, and makes that again under its own seal, which goes last.
Only then does it break the other's seal, and only after that does it offer or acknowledge anything. Its first errand makes the second copy.

| Choice | Why |
| --- | --- |
| Both seals break before it resumes | Otherwise an earlier folder could find its own seal in the second copy, and trust a memory that later offers have outdated. |
| A folder's memory has a third seal, with no witnesses | That is the one which is remade at once. An early seal on a copy would show it as whole while it was still empty. |
| The second copy's old names follow from the first's | They are ended with no second inquiry. |
| Putting back what was read, under the old seal | Not built. It writes everything once more. |

Six rapid kills among 74,000 to 83,000 readings repeated none in three runs. But nor did the build with one copy, in two runs beside them, so only the modelled test shows the gain.
The backlog that was left took 39 to 41 s, against 38 and 40 s, on a very busy machine.
