## In Ordo

Ordo's keys now vote only in a round that is open (S12). No script can skip, so there is no vector: `ordo/test/skip.test.ts` gives the state machine such saved rounds.
