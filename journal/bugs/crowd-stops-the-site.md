# A hundred tablets on one Wi-Fi stop the whole site

- State: open
- Kind: promise
- Case: none
- Found by: the first run of a site with cells
- Test: `TestACrowdOfAHundredGetsWhatCopiesCouldCarry`

Each tablet is sent its own copy, so a channel of 10 Mbit/s could bring 100 of them about 9 packets a second. They get next to none, since their heartbeats,
pulses and greetings share that air, and the post follows the slowest tablet. Nothing is lost. [The entry on cells](../cells-in-the-laboratory.md) has the figures. No fix has been tried.
