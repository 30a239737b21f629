/** What a thread can be asked to do. Each job is a function of a stored state, and writes nothing. */

import type { Stored } from "../chain/states.js";
import { isSame } from "../core/bytes.js";
import { withHelp } from "../core/checks.js";
import { Header, Transaction, ZERO_HASH, type Body, type Key } from "../core/codec/block.js";
import { decode, fromHex, vec } from "../core/codec/scale.js";
import { contextAfter, Execution } from "../core/execution/execution.js";
import type { Candidates, Draft, Rejected, Rule, Setting } from "../core/execution/execution.js";
import type { TracedCall, Valid } from "../core/execution/execution.js";
import { HeadStart } from "../core/execution/head-start.js";
import { Recordings } from "../core/execution/recordings.js";
import { programOf, readSubstitutes } from "../core/execution/substitutes.js";
import { Recent } from "../core/recent.js";
import type { Assumption } from "../core/sandbox/machine.js";
import { flawIn } from "../core/sandbox/module.js";
import { NEXT_CODE, Overlay } from "../core/sandbox/overlay.js";
import { Program } from "../core/sandbox/program.js";
import { finish, type Steps } from "../core/steps.js";
import type { Update } from "../core/trie/edit.js";
import { Marks } from "../core/trie/marks.js";
import { Trie, type Entries } from "../core/trie/trie.js";
import { asBuffer, sharedClock } from "./messages.js";
import type { Authorship, Base, Packed, StopFlag, Setup } from "./messages.js";
import { validateTogether } from "./together.js";

/** For each transaction: before any block has been timed, and at most, so that one pause shrinks no block much. */
const [FIRST_ENDING_MILLIS, MAX_ENDING_MILLIS] = [0.05, 0.25];
/** In a smaller block, what `end` always does is most of the time. */
const LEAST_TIMED = 256;

const headerIn = (bytes: Uint8Array) => decode(Header, asBuffer(bytes));
const bodyIn = (bytes: Uint8Array) => decode(vec(Transaction), asBuffer(bytes));

/** Notes each one's rule. As a closure it would have a new class each time, and V8 would compile its user again. */
function* trying(
  all: Body,
  senders: number[],
  rules: (Rule | null)[],
  isTimeUp: () => boolean,
): Candidates {
  const broken = new Map<number, Rule | undefined>();
  for (const [index, candidate] of all.entries()) {
    const rule: Rule | undefined = broken.get(senders[index]) ?? (yield candidate);
    if (rule) broken.set(senders[index], rule);
    rules.push(rule ?? null);
    if (isTimeUp()) return;
  }
}

export class Jobs {
  private readonly genesis: Header;
  private readonly substitutes;
  private readonly tries = new Recent<Trie>(4);
  /** The block that this node is authoring. */
  private open?: Execution;
  private hasTriedAll = false;
  /** By the clock, and so with the waits for a core: what `end` and the new trie lately took for a transaction. */
  private endingMillis = FIRST_ENDING_MILLIS;
  /** Most jobs are on the same parent as the one before. */
  private parent?: Header;
  /** A guess at the next block, whose calls are recorded. */
  private rehearsal?: { base: Base; execution: Execution };
  private marks?: Marks;
  private walk?: Steps<void>;

  constructor(
    private readonly setup: Setup,
    private readonly entries: Entries,
    private readonly handOver: (pages: Update["pages"]) => Packed,
    private readonly isAwaited: () => boolean,
  ) {
    this.genesis = headerIn(setup.genesis);
    this.substitutes = readSubstitutes(setup.substitutes, fromHex);
  }

  /**
   * X3. It takes unseen signatures for valid, has them checked meanwhile, and runs again if one proves bad.
   * It gives nothing if it is stopped in time.
   */
  judge(
    base: Base,
    headerBytes: Uint8Array,
    body: Uint8Array,
    author: Key,
    isTraced: boolean,
    stop?: StopFlag,
  ) {
    const isStopped = () => !!stop && Atomics.load(stop, 0) === 1;
    const block = { header: headerIn(headerBytes), body: bodyIn(body) };
    const { slot, draw } = block.header;
    const authorship = { slot, author, draw };
    const run = (setting: Setting) => {
      const steps = new Execution(setting).checking(block);
      for (const _ of block.body) {
        const step = steps.next();
        if (step.done) return step.value;
        if (isStopped()) return undefined;
      }
      return this.timingEnd(steps, block.body.length);
    };
    const trace: TracedCall[] | undefined = isTraced ? [] : undefined;
    const assumed: Assumption[] = [];
    const setting = trace
      ? { ...this.setting(base, authorship), trace }
      : { ...this.rehearsedSetting(base, authorship), assumed };
    let verdict = withHelp(() => run(setting));
    if (verdict && !assumed.every((it) => !isStopped() && it.isValid)) {
      verdict = isStopped() ? undefined : run(this.setting(base, authorship));
    }
    if (!verdict) return undefined;
    const replays = setting.recordings?.replays ?? 0;
    return {
      verdict: verdict.verdict === "valid" ? this.packed(verdict) : verdict,
      trace,
      replays,
    };
  }

  private timingEnd<T>(ending: Steps<T>, count: number): T {
    const startMillis = performance.now();
    const result = finish(ending);
    const millis = Math.min((performance.now() - startMillis) / count, MAX_ENDING_MILLIS);
    if (count >= LEAST_TIMED) this.endingMillis += (millis - this.endingMillis) / 4;
    return result;
  }

  /** X5, with all its candidates at once. */
  build(base: Base, authorship: Authorship, rank: number, candidateBytes: Uint8Array) {
    const candidates = bodyIn(candidateBytes);
    const draft = finish(
      new Execution(this.rehearsedSetting(base, authorship)).building(rank, candidates),
    );
    const taken = new Set(draft.verdict === "valid" ? draft.body : []);
    return { draft: this.drafted(draft), isTaken: candidates.map((it) => taken.has(it)) };
  }

  /** X5 in parts: this, `fill` any number of times, and `end`. It gives up any earlier block. */
  begin(base: Base, authorship: Authorship): void {
    this.open = undefined;
    const open = new Execution(this.rehearsedSetting(base, authorship));
    finish(open.filling([]));
    this.open = open;
  }

  /**
   * Gives the rule that left out each, or null. It tries at least one, and no more after so long,
   * or once ending the block would take it past `endedMillis` on the shared clock.
   * Those that have the same number in `senders` are left out with the first of them that is.
   */
  fill(candidates: Uint8Array, senders: number[], millis: number, endedMillis: number) {
    const open = this.open!;
    const endingMillis = this.endingMillis / (open.setting.headStart ? 2 : 1);
    const [startMillis, leftMillis] = [performance.now(), endedMillis - sharedClock()];
    const rules: (Rule | null)[] = [];
    const all = bodyIn(candidates);
    const isTimeUp = () =>
      performance.now() - startMillis >
      Math.min(millis, leftMillis - open.body!.length * endingMillis);
    finish(open.filling(trying(all, senders, rules, isTimeUp)));
    this.hasTriedAll = rules.length === all.length;
    return rules;
  }

  /** Gives nothing, and leaves the block open, if the last `fill` did not get to all of its candidates. */
  endUnlessLate(rank: number) {
    return this.hasTriedAll ? this.end(rank) : undefined;
  }

  end(rank: number) {
    const open = this.open!;
    this.open = undefined;
    const timed = open.setting.headStart ? 0 : (open.body?.length ?? 0);
    return this.drafted(this.timingEnd(open.building(rank, []), timed));
  }

  /** Runs them after those that it was last given for that parent, until another job comes. */
  rehearse(base: Base, transactions: Uint8Array): void {
    if (!this.isRehearsing(base)) {
      const { slot, seed } = headerIn(base.header);
      const draw = seed && { secret: ZERO_HASH, commitment: ZERO_HASH };
      const setting = this.setting(base, { slot: slot + 1, author: ZERO_HASH, draw });
      const execution = new Execution({ ...setting, recordings: new Recordings() });
      this.rehearsal = { base, execution };
    }
    for (const _ of this.rehearsal!.execution.filling(bodyIn(transactions))) {
      if (this.isAwaited()) return;
    }
  }

  /** Makes the state that the rehearsal has come to so far. */
  makeHeadStart(base: Base): void {
    if (!this.isRehearsing(base) || this.isAwaited()) return;
    const { setting } = this.rehearsal!.execution;
    setting.headStart = new HeadStart(setting.state);
  }

  private isRehearsing({ header, address }: Base): boolean {
    const base = this.rehearsal?.base;
    return base?.address === address && isSame(base.header, header);
  }

  /** The first block on that parent takes over the rehearsal's overlay, without its writes. */
  private rehearsedSetting(base: Base, authorship: Authorship): Setting {
    if (!this.isRehearsing(base)) return this.setting(base, authorship);
    const { setting } = this.rehearsal!.execution;
    this.rehearsal = undefined;
    setting.state.undoTo(0);
    setting.recordings!.close();
    return { ...setting, draw: undefined, ...authorship };
  }

  /** X7, with the time that each took. */
  validate(base: Base, transactions: Uint8Array) {
    const { parent, program, state } = this.stateAt(base);
    const context = contextAfter(this.genesis, parent);
    const params = this.genesis.params!;
    const asked = { program, state: new Overlay(state), context, fuel: params.admitFuel };
    return validateTogether(asked, params, bodyIn(transactions));
  }

  /** The program that a block has scheduled (H4). A genesis may have anything there. */
  compileNext(base: Base): WebAssembly.Module | undefined {
    const code = this.stateAt(base).state.get(NEXT_CODE)!;
    return flawIn(code) ? undefined : Program.of(code).compiled;
  }

  adoptNext(base: Base, compiled: WebAssembly.Module): void {
    Program.of(this.stateAt(base).state.get(NEXT_CODE)!).adopt(compiled);
  }

  /** For pruning, which gives a thread one pass. It skips what the state shares with one `marked`. */
  beginMarking(lastPage: number, state: Stored, marked?: Stored): void {
    const trieOf = ({ stateRoot, address }: Stored) => new Trie(stateRoot, address, this.entries);
    this.marks ??= new Marks(lastPage);
    this.walk = this.marks.marking(trieOf(state), marked && trieOf(marked));
  }

  /** Goes on for about so long, and says whether that state is done. */
  mark(millis: number): boolean {
    const endMillis = performance.now() + millis;
    while (!this.walk!.next().done) if (performance.now() > endMillis) return false;
    return true;
  }

  marked() {
    return this.marks!.words;
  }

  /** The program is the parent's for the whole block, whatever the block writes (X2). */
  setting(base: Base, authorship: Authorship): Setting {
    const { parent, program, state } = this.stateAt(base);
    return { genesis: this.genesis, parent, program, state: new Overlay(state), ...authorship };
  }

  private stateAt({ header, address }: Base) {
    if (!this.parent?.bytes.equals(header)) this.parent = headerIn(header);
    const { parent } = this;
    const { stateRoot: root, number } = parent;
    const state = this.tries.obtain(root + address, () => new Trie(root, address, this.entries));
    return { parent, state, program: programOf(this.substitutes, number, state) };
  }

  private packed({ pages, receipts, ...rest }: Valid) {
    return {
      ...rest,
      pages: this.handOver(pages),
      receipts: this.setup.givesReceipts ? receipts : undefined,
    };
  }

  /** The node has the transactions, and needs only their count. */
  drafted(draft: Draft | Rejected) {
    if (draft.verdict !== "valid") return draft;
    const { body, header, ...valid } = draft;
    return { ...this.packed(valid), header, count: body.length };
  }
}
