/**
 * Speculative execution: running transactions ahead of their turn, on other threads or while they
 * wait in the pool.
 *
 * <p>Such a run guesses what the state will be, and leaves a {@code CallRecording} of all that it
 * read and wrote. The one thread that executes the block takes a recording in place of a run only
 * if its own storage gives the same answer to every read. So a wrong guess costs time, and can
 * never reach a root.
 */
package kestrel.execution.speculation;
