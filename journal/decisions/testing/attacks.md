# Trusting an attack only after seeing it succeed

An attack that a node withstands proves nothing if the attack is broken. So `bin/attack` can aim at another checkout, and
each attack was run against the first version, 96f1a63, until it got through. [The results](../../../docs/results/attacks.md)
have the figures. Four of the sixteen were too weak at first.

- **`rival-blocks`** announced 1,000 rivals in two seconds, and the first version withstood it: Ordo relayed 16. Naming each
  in a Status, at 50 a second from each peer, gave 12, because Ordo asked for none of the heads that changed so fast. It
  does fetch a head that stays named for 1.5 s, but on a healthy chain the rivals are dead 2 s into the slot. With
  finality stalled and that pace, it relayed 168 of 200.
- **`false-invalid`** caught Ordo and not Kestrel, which looks at a pooled transaction again only after three new heads. The
  stall now lasts four slots longer.
- **`twin-key`** asked only whether both nodes voted, and Ordo's twins sometimes passed by luck. It now also waits for the
  key's turn to author, and gives the twins different transactions.
- **`pool-squat`** used one account, which a limit for each sender stopped at 4 to 8 MB, without the pool ever being full. It now
  uses twelve.

One condition was wrong. **`take-places`** failed a node that let one address hold over 8 places while nobody else wanted
them. That harms no one if the places are given up on demand, which is how Kestrel shares them. The attack now counts the
whole subnet's places after eight newcomers have come, and after the attackers have tried to push them out again.

The honest user runs in a thread of its own, so that signing tens of thousands of junk transactions cannot pass for a slow
network. Attacks on both clients share one network, which halves the time. The price is that a missed target names no
client, and `--client` is there to find out which.

## The costliest blocks

The toll on depth stopped the known attack, of paths 890 nodes long. What got through was the opposite: paths just short enough to pay no toll, made
of full branches that no two of them share. A put there rewrites ten nodes of 530 bytes for the price of an ordinary one. The program now charges more for each item. Accounts can be
given such branches too, by searching for neighbours' hashes, and that still makes Kestrel write nine times what transfers do.

Measuring a block's disk failed twice. Linux's count of dirtied pages, and then its count of bytes written, both gave Ordo 0 MB for most blocks and up to 67 MB
for a few, because a database puts its writes off. A second process now imports each block and reopens its database, which would have spoiled the timing of the first.

## A member that never votes has no turn

Once voters went first (spec B8), `oversized-body` was void: an honest block was final before anyone asked for the member's body. Its own check said so.
`block-bomb` has no such check, so it went on passing, though its header probably named a parent of its own slot. The member now prevotes until its turn.
