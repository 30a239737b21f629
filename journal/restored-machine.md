## In Ordo

Ordo holds passes under their own kinds, and counts each stage over both of its kinds (`consensus/poll.ts`). Marks, justifications and reports see only real votes.
A key that resumes passes for two rounds, and behind a signer the node wishes for passes and judges its partner's. The vectors in `restarts.jsonl` that name F2, F7 and S8.1 show it, and one of them restores a machine.
