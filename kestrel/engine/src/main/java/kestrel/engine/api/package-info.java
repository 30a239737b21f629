/**
 * All that passes between the engine and whoever drives it.
 *
 * <p>An {@link kestrel.engine.api.Event} is something that happened, and an {@link
 * kestrel.engine.api.Effect} is something that the engine wants done. Slow work is a pair of them:
 * the engine asks for a block to be executed, carries on, and later hears the verdict. {@link
 * kestrel.engine.api.StartState} is what the disks held at the start, and {@link
 * kestrel.engine.api.Reasons} hears why the engine voted or dropped something.
 */
package kestrel.engine.api;
