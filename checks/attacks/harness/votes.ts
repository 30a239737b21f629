import { PROPOSAL, type Vote } from "../protocol/wire.js";

/** Prevotes and precommits. */
const KINDS = [0, 1];

interface Round {
  firstMillis: number;
  /** When each vote was first heard, by kind and member. */
  heard: Map<string, number>;
}

/** When votes were heard. One is on time within 4T of its round's first (docs/scenarios.md). */
export class VoteTimes {
  private readonly rounds = new Map<string, Round>();
  private readonly allowedMillis: number;

  constructor(slotMillis: number) {
    this.allowedMillis = 4 * Math.floor(slotMillis / 6);
  }

  hear(votes: Omit<Vote, "target">[], now: number): void {
    for (const { position, kind, member } of votes) {
      if (kind === PROPOSAL) continue;
      const round = this.rounds.get(position) ?? { firstMillis: now, heard: new Map() };
      this.rounds.set(position, round);
      if (!round.heard.has(`${kind}/${member}`)) round.heard.set(`${kind}/${member}`, now);
    }
  }

  /** Counts these members' duties in the rounds that began in a period. A missing vote is late. */
  count(members: number[], fromMillis: number, toMillis: number) {
    const delays = [...this.rounds.values()]
      .filter(({ firstMillis }) => firstMillis >= fromMillis && firstMillis <= toMillis)
      .flatMap(({ firstMillis, heard }) =>
        KINDS.flatMap((kind) =>
          members.map((member) => (heard.get(`${kind}/${member}`) ?? Infinity) - firstMillis),
        ),
      );
    const onTime = delays.filter((delay) => delay <= this.allowedMillis);
    return { due: delays.length, onTime: onTime.length };
  }
}
