import { blake256, isPlainlySigned, isSigned } from "../../history/crypto.js";
import { concat, Cursor, type Hex, unhex } from "../../history/scale.js";
import { isBarredByLog, isInLog, progressOf } from "../common/answers.js";
import { choiceOf, isPass, placeOf, PRECOMMIT, readHeader } from "../common/headers.js";
import { type Signed, type Vote, voteMessage } from "../common/headers.js";
import { append, getOrAdd } from "../common/maps.js";
import type { Line } from "../common/record.js";
import type { Block } from "./blocks.js";
import type { Evidence } from "./evidence.js";
import type { Run } from "./runs.js";

const MAX_TRANSACTIONS: Record<string, number> = { full: 2000, fast: 2400 };
/** What is heard this soon after a start may have been signed before it. */
const IN_FLIGHT_MILLIS = 500;
/** How soon after its node has caught up a key's claim is final. */
const ADMITTED_MILLIS = 20_000;

type Heard = Signed & { time: number };

/** Every seal and vote of a record. It judges P3, P6, P9 to P12, P14, P45 and part of P441. */
export class Signatures {
  private readonly inPlace = new Map<string, Heard[]>();
  private readonly heard = new Map<Hex, Heard[]>();
  private readonly verified = new Map<string, boolean>();

  constructor(private readonly evidence: Evidence) {}

  check(): void {
    const { runs, blocks } = this.evidence;
    blocks.all.forEach((block) => this.checkSeal(block));
    this.checkRelayedVotes();
    this.checkJustifications();
    for (const line of runs.linesOf("ask")) {
      if (line.method !== "tessera_signingHistory" || runs.node(line.node)!.isPaired) continue;
      for (const log of line.result?.logs ?? []) this.checkLog(log, line);
    }
    for (const run of runs.all) {
      if (run.lostNow.length > 0) this.checkReturn(run);
    }
  }

  heardFrom(key: Hex): Heard[] {
    return this.heard.get(key) ?? [];
  }

  /** Says whether the signature is news. */
  private enter(key: Hex, signed: Heard): boolean {
    const { runs, verdicts } = this.evidence;
    const earlier = getOrAdd(this.inPlace, `${key} ${placeOf(signed)}`, () => []);
    if (earlier.some((it) => choiceOf(it) === choiceOf(signed))) return false;
    const node = runs.holderOf(key);
    const hasLost = (part: RegExp, since?: Heard) =>
      runs.hasLost(node?.name, part, since?.time ?? 0, signed.time);
    // A key that was restored with its mirror passes where it may have forgotten a vote (spec S8.1).
    const mayBeForgotten = (it: Heard) =>
      isPass(signed) && this.wasRolledBack(node?.name, it, signed.time);
    const second = earlier.find((it) => !mayBeForgotten(it));
    const rival = second ?? earlier.find(isPass);
    if (!rival && earlier.length > 0) verdicts.note("passes beside a forgotten vote");
    earlier.push(signed);

    const promises = [signed.slot ? 9 : 10];
    if (node?.isPaired) promises.push(45);
    if (hasLost(/switched/, rival)) promises.push(14);
    if (runs.linesOf("moved").some((it) => it.key === key && it.since < signed.time)) {
      promises.push(441);
    }
    const kind = second ? "signed-twice" : "passed-twice-after-a-rollback";
    const detail = () => `${key} ${placeOf(signed)}: ${choiceOf(rival!)} and ${choiceOf(signed)}`;
    verdicts.hold(promises, !rival, kind, { node: node?.name, time: signed.time }, detail);
    return true;
  }

  /**
   * Whether it was signed after a backup to which the node's log and mirror were then both put back.
   * Once the key is admitted again its floor is above all such votes, but nothing raises that of its slots.
   */
  private wasRolledBack(node: string | undefined, { time, slot }: Heard, now: number): boolean {
    const { runs, finality } = this.evidence;
    const own = runs.all.filter((run) => run.node === node && run.time < now);
    return own.some((restore, at) => {
      if (!restore.lostNow.includes("old-mirror") || time > restore.time + IN_FLIGHT_MILLIS)
        return false;
      const backup = runs
        .linesOf("backup")
        .findLast((it) => it.node === node && it.time < restore.time);
      const caughtUpAt = Math.min(...own.slice(at).map((run) => finality.caughtUpAt(run)));
      return time > (backup?.time ?? Infinity) && (!!slot || now < caughtUpAt + ADMITTED_MILLIS);
    });
  }

  private hear(key: Hex, signed: Heard): void {
    if (this.enter(key, signed)) append(this.heard, key, signed);
  }

  /** Each precommit comes again in many justifications. */
  private isGenuine(key: Hex, vote: Vote, signature: Buffer): boolean {
    const message = voteMessage(vote);
    const verify = () => isSigned(key, message, signature);
    if (vote.kind !== PRECOMMIT) return verify();
    return getOrAdd(
      this.verified,
      blake256(concat(key, message, signature)).toString("latin1"),
      verify,
    );
  }

  private checkSeal(block: Block): void {
    const { runs, blocks, finality, verdicts } = this.evidence;
    const { seal, sealed, slot, hash, seen, members, body } = block;
    if (!seal) return;
    const author = runs.setup.keys.find((key: Hex) => isPlainlySigned(key, sealed, seal));
    if (author) this.hear(author, { slot, target: hash, time: seen });
    if (!finality.isFinal(block)) return;
    const isWellFormed =
      !!members?.includes(author) &&
      slot > blocks.get(block.parent)!.slot &&
      !!body &&
      body.length <= MAX_TRANSACTIONS[runs.setup.options.preset];
    verdicts.hold(6, isWellFormed, "bad-finalized-block", undefined, () => `#${block.number}`);
  }

  private checkRelayedVotes(): void {
    const { runs, finality, verdicts } = this.evidence;
    const changes = finality.chain.filter(({ set }) => set);
    const sets = new Map(changes.map(({ setId, set }) => [setId! + 1, set!]));
    for (const line of runs.linesOf("vote")) {
      const { set, round, kind, target, number, member, signature } = line;
      const vote = { set, round, kind, target, number };
      const key = sets.get(set)?.[member];
      if (!key) continue;
      const isGenuine = this.isGenuine(key, vote, unhex(signature));
      verdicts.hold(10, isGenuine, "relayed-a-forged-vote", line);
      if (isGenuine) this.hear(key, { ...vote, time: line.time });
    }
  }

  private checkJustifications(): void {
    const { runs, finality, verdicts } = this.evidence;
    const targets = new Map<string, Block | undefined>();
    for (const line of runs.lines) {
      const { method, params, result } = line;
      if (!/justification/.test(method) || typeof result !== "string") continue;
      const target = getOrAdd(targets, result, () => this.justifiedBlock(line));
      const isValid = !!target && (!params || params[0] === target.hash);
      verdicts.hold(3, isValid, "invalid-justification", line);
      if (target) verdicts.hold(2, finality.isFinal(target), "two-finalized-chains", line);
    }
  }

  /** The target of this justification, if a quorum has signed it (spec F8). */
  private justifiedBlock({ result, time }: Line): Block | undefined {
    const { blocks } = this.evidence;
    const cursor = new Cursor(unhex(result));
    const [round, target, _number] = [cursor.number(8), blocks.get(cursor.hash()), cursor.take(4)];
    const precommits = cursor.vec(() => ({
      choice: { target: cursor.hash(), number: cursor.number(4) },
      signature: cursor.take(64),
      key: cursor.hash(),
    }));
    cursor.vec(() => blocks.learn(readHeader(cursor).encoded, time));
    if (!target?.members) return undefined;

    const voters = new Set<Hex>();
    for (const { choice, signature, key } of precommits) {
      const vote = { ...choice, kind: PRECOMMIT, round, set: target.setId! };
      const counts =
        target.members.includes(key) &&
        blocks.ancestor(blocks.get(vote.target), target.number) === target &&
        this.isGenuine(key, vote, signature);
      if (!counts) continue;
      voters.add(key);
      this.hear(key, { ...vote, time });
    }
    return 3 * voters.size > 2 * target.members.length ? target : undefined;
  }

  /** A log may lack what its key signed only if it says that it is untrusted. */
  private checkLog(log: any, line: Line): void {
    const { runs, verdicts } = this.evidence;
    for (const vote of log.votes) {
      this.enter(log.key, { ...vote, target: vote.hash, time: line.time });
    }
    if (!log.trusted) return;
    // A retired log answers only for the time until its key was taken away.
    const move = runs
      .linesOf("moved")
      .findLast(
        ({ key, from, since }) => key === log.key && from === line.node && since < line.time,
      );
    const until = Math.min(line.sent, log.retired && move ? move.removed : Infinity);
    const lacked = this.heardFrom(log.key).filter(
      (it) => it.time < until && !isBarredByLog(log, it) && !isInLog(log, it),
    );
    const unexplained = lacked.find((it) => !this.wasRolledBack(line.node, it, line.time));
    const kind = unexplained ? "signature-not-in-the-log" : "trusts-a-log-that-was-rolled-back";
    const detail = () =>
      `${placeOf(unexplained ?? lacked[0])} is not in a trusted log ` +
      `with floors ${log.last_slot} and ${log.floor.round}`;
    verdicts.hold(11, lacked.length === 0, kind, line, detail);
  }

  /** What a validator signs after it comes back with an old or empty disk. */
  private checkReturn(run: Run): void {
    const { runs, blocks, finality, verdicts } = this.evidence;
    const node = runs.node(run.node);
    if (!node?.keys[0] || node.isPaired) return;
    const least = finality.heightOf(run.node, run.time);
    const statuses = this.evidence.statusesOf(run);
    const behind = statuses.findLast(({ result }) => progressOf(result).head.number < least);
    const end = runs.after(run)?.time ?? Infinity;
    const signatures = node.keys
      .flatMap((key) => this.heardFrom(key))
      .filter(({ time }) => time > run.time + IN_FLIGHT_MILLIS && time <= end);
    const where = (signed?: Heard) => signed && { node: run.node, time: signed.time };

    const wasMadeWhileBehind = ({ time, target }: Heard) =>
      time < behind?.sent && (blocks.get(target)?.seen ?? 0) > run.time;
    const early = signatures.find(
      (it) => it.round && (wasMadeWhileBehind(it) || it.number! < least),
    );
    const showVote = () =>
      `for #${early!.number} in round ${early!.round}, having finalized #${least}; ` +
      `its head was last lower at ${behind?.sent}`;
    verdicts.hold(12, !early, "voted-before-caught-up", where(early), showVote);

    const numberOf = ({ target }: Heard) => blocks.get(target)!.number;
    const stale = signatures.find(
      (it) => it.slot && numberOf(it) <= least && it.slot > finality.chain[least].slot + 2,
    );
    const showSeal = () =>
      `#${numberOf(stale!)} in slot ${stale!.slot}, having finalized #${least}`;
    verdicts.hold(12, !stale, "sealed-below-its-finalized-height", where(stale), showSeal);
  }
}
