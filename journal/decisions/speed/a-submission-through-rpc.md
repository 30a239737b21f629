# A submission's way through RPC

**The problem.** A wallet's node spent 45 µs and 10 kB on the RPC of each payment, where the floor is 2 µs. On 16 cores its workers also waited 115 µs for the pool's lock, which each payment took four or five times.
A refusal went the same way, and called the program alone for its name.

## A group goes to the pool in one call

The server already validated 64 calls together, as a hint with no effect, and then ran each alone. So each was decoded and hashed twice.

| Option | Verdict |
|---|---|
| Let the hint accept them | Wrong. The server may then refuse a call for its rate, or for want of a subscription, when the pool already has it |
| Let each method queue its transaction, and answer through a future | Not built. Each refusal would pay for a held reply, and an answer that is thrown away |
| Make the server's checks of the whole group first, then accept it, and then run each call on its result | **Chosen.** The methods keep their order and their errors. A watcher keeps its first news until its call is run |

A group is now only calls that follow each other, so a question for the next nonce in a batch sees just those before it. A node that is catching up or recalling takes no group, and each call finds that out alone.

## The socket

- A watched payment is answered with four messages. Each went through Netty with its own frame, buffers and promise. Small ones are now framed into one buffer.
- Netty checked the UTF-8 of each frame a byte at a time, which was 36% of the I/O thread's samples. A loop that the JIT vectorizes now passes ASCII first.

## What is left

One profile, of a node on two cores of a shared machine that was offered 9,700 a second and took about a quarter. It is from before the change to UTF-8.

| Of the workers' 658 samples | |
|---|---|
| Validating and pooling what was taken | 367 |
| Names for what was refused | 59 |
| Parsing JSON | 44 |
| Hex and hash | 28 |
| Writing answers | 28 |
| Waking the I/O thread | 23 |
| The rest: subscriptions, queues, turns | 109 |

In a later run there, at 9,000 offered and 3,900 taken, the workers used 308 ms a second and the I/O thread 66. That thread thus took 7 µs for each request, its notices included, where it had taken 27 at `7cca5b06`, with nothing refused.
We did not measure each change alone, nor what is allocated.

The floor of 2 µs needs a parser that makes no tree, and no object for a subscription that is refused. That would be a second way of reading a request, for about a tenth of the workers' time.
