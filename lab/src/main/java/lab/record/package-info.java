/**
 * The record of a run, as docs/history-format.md describes it.
 *
 * <p>A run writes what it sees as it sees it, and concludes nothing. Every figure and verdict is
 * worked out afterwards from the record alone, so one machine and a hundred are judged alike, and a
 * record can be judged again. Beside the checker's lines there are the lab's own: {@code step},
 * {@code times}, {@code usage}, {@code alive} and {@code problem}.
 */
package lab.record;
