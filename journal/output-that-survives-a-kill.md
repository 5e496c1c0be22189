# A subscriber's output, through kills and power cuts

## The problem

`subscribe --cursor FILE >> out` printed a batch and then saved its cursor. I killed it with SIGKILL every 10 to 35 ms while it read 80,000
lines. After 135 kills, `out` had 86,150 lines. Seven of them were half a line with another glued on.

## Options

**Cut the file back to the size saved with the cursor.** It is the simplest, but deletes whatever another program has appended since, and
makes `tail -f` start again.

**Save an intention before each write.** It tells our bytes from another's, but only if it is synced. That is a second sync for each batch, on flash.

**Compare.** The cursor file says where the output ended. A rerun removes only an unfinished last line, and then passes over whatever is
already there, byte for byte. At the first difference it stops comparing and appends, since a repeat is safer than a skip. It needs no more
syncs, and works however old the saved cursor is. I chose this. After 150 kills the file was identical to the input.

The saved place has the file's inode and a checksum of its last bytes, so that a rotated file is left alone. It is a second line of the cursor
file, because two files cannot be replaced in one write.

Nothing can be taken back from a pipe. There the command writes whole lines, at most 4,096 bytes at a time, which the kernel takes whole or
not at all. That halves its top speed into a pipe: 80 MB took 0.39 s in place of 0.20 s, on a busy machine.

## From the latest

"Latest" became a cursor only with the first update. A subscriber stopped before that began again from a later "latest", and skipped what
came between. So did the client after a broken connection, and a browser's `EventSource`.

The node cannot always say at once where "latest" is, since a tablet that is cut off does not know. It now gives the last update that it has,
which is never too late. A reader uses that only if it is interrupted before its first update. At worst it then reads a backlog that it would
have been spared.

## Edge cases

- A line reaches a pipe whole if it fits in `fs.pipe-max-size`, which is usually 1 MiB. If a kill cuts a longer one short, the command refuses to go on in the same pipe, so start the program again too.
- Only Linux says what a pipe holds, so elsewhere `--cursor` refuses a pipe. A socket counts as a pipe of 4,096 bytes. Over TCP, what the other machine has received counts as read.
