import { addressOf, copy, lengthOf, span } from "./bytes";
import { clear, set, Span } from "./host";
import { Issuance } from "./issuance";
import { OVERFLOW_MARK, takeOverflow } from "./overflow";
import { getU32, Keys, setU32 } from "./storage";
import { Writer } from "./writer";

/** In place of a transaction's index, for the block's own events. */
export const FINALIZATION: u32 = u32.MAX_VALUE;

const MAX_VALUE_SIZE: u32 = 4 << 20;
/** More than the records of any one transaction, or of the block itself. */
const PAGE_SLACK: u32 = 131_072;
/** More than the records that a transaction has beside those of its call. */
const VERDICT_SIZE: u32 = 256;
/** A record adds five bytes to an event, and the shortest of those has three. */
const MOST_GROWTH: u32 = 3;
const FIRST_SLACK: u32 = 16_384;
/**
 * A page ends with the transaction that takes it to this size. Stock clients read only the first, so
 * it is as large as a value may be (spec H2).
 */
const PAGE_SIZE: u32 = MAX_VALUE_SIZE - PAGE_SLACK;

const MAX_COUNT_SIZE: u32 = 4;
const PHASE_APPLY: u32 = 0;
const PHASE_FINALIZATION: u32 = 1;
const NO_TOPICS: u32 = 0;

/** A block's events: `System.Events`, and for a very large block the pages of `MoreEvents`. */
@unmanaged
export class EventRecords {
  issuance: Issuance = new Issuance();
  private page: Writer;
  private count: u32;
  private pagesSaved: u32;

  /** Only a large batch's records are more than twice the size of its receipt. */
  constructor(receiptsSize: u32) {
    this.page = new Writer(min(2 * receiptsSize + FIRST_SLACK, MAX_VALUE_SIZE));
    this.page.reserve(MAX_COUNT_SIZE);
  }

  /** Starts a record. The caller writes its event. */
  open(transaction: u32): Writer {
    this.closeLast();
    this.count++;
    if (transaction == FINALIZATION) return this.page.u8(PHASE_FINALIZATION);
    const phase = this.page.reserve(1 + sizeof<u32>());
    store<u8>(phase, PHASE_APPLY);
    store<u32>(phase, transaction, 1);
    return this.page;
  }

  /** Records each event in the result of `Events.finish`. */
  addAll(transaction: u32, output: Span): void {
    this.add(transaction, addressOf(output) + 1, addressOf(output) + lengthOf(output));
  }

  /** For the records of these many bytes of events, and a verdict. */
  makeRoom(eventsSize: u32): void {
    const page = this.page;
    if (u32(page.end - page.at) >= MOST_GROWTH * eventsSize + VERDICT_SIZE) return;
    if (u32(page.end - page.start) == MAX_VALUE_SIZE) return;
    this.page = new Writer(MAX_VALUE_SIZE).raw(page.written());
  }

  endTransaction(): void {
    if (u32(this.page.at - this.page.start) >= PAGE_SIZE) this.savePage();
  }

  /** Saves the last page, and clears those that only the parent needed. */
  finish(): void {
    this.savePage();
    const before = getU32(Keys.moreEventPages());
    const more = this.pagesSaved - 1;
    for (let page = more + 1; page <= before; page++) {
      clear(Keys.moreEvents(page));
    }
    if (more > 0) {
      setU32(Keys.moreEventPages(), more);
    } else if (before > 0) {
      clear(Keys.moreEventPages());
    }
  }

  private add(transaction: u32, start: usize, end: usize): void {
    this.makeRoom(u32(end - start));
    for (let at = start; at < end; at += 1 + load<u8>(at)) {
      if (load<u8>(at) == OVERFLOW_MARK) {
        const rest = takeOverflow(span(at + 1, u32(end - at - 1)));
        this.add(transaction, addressOf(rest), addressOf(rest) + lengthOf(rest));
        return;
      }
      this.issuance.note(at + 1);
      this.open(transaction).raw(span(at + 1, load<u8>(at)));
    }
  }

  /** The count's size is known only now, so it goes at the end of the room left for it. */
  private savePage(): void {
    this.closeLast();
    const count = new Writer(MAX_COUNT_SIZE).compact(this.count).written();
    const start = this.page.start + MAX_COUNT_SIZE - lengthOf(count);
    copy(start, addressOf(count), lengthOf(count));
    const key = this.pagesSaved == 0 ? Keys.events() : Keys.moreEvents(this.pagesSaved);
    set(key, span(start, u32(this.page.at - start)));
    this.pagesSaved++;
    this.count = 0;
    this.page.at = this.page.start + MAX_COUNT_SIZE;
  }

  private closeLast(): void {
    if (this.count > 0) this.page.u8(NO_TOPICS);
  }
}
