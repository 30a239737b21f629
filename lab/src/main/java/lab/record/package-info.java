/**
 * The record of a run, as docs/history-format.md describes it.
 *
 * <p>A run writes what it sees as it sees it, and concludes nothing. Every figure and verdict is
 * worked out afterwards from the record alone, so one machine and a hundred are judged alike, and a
 * record can be judged again. Beside the checker's lines there are the lab's own: {@code step},
 * {@code figure}, {@code miss}, {@code problem}, {@code load_end}, {@code times}, {@code usage} and
 * {@code alive}.
 */
package lab.record;
