# A hundred tablets on one Wi-Fi stop the whole site

- State: fixed
- Kind: promise
- Case: none
- Found by: the first run of a site with cells
- Test: `TestACrowdOfAHundredGetsWhatCopiesCouldCarry`

Each tablet is sent its own copy, so a channel of 10 Mbit/s could bring 100 of them about 9 packets a second. They got next to none, since their heartbeats,
pulses and greetings share that air, and the post follows the slowest tablet. Nothing is lost. [The entry on cells](../cells-in-the-laboratory.md) has the figures. 

**Cause.** The queue was full before any link had seen it empty, so every link took the drops for its radio's loss, and answered with more frames.

**Fix.** [A budget of air](../quiet-crowds.md). They now get about 9 a second.
