/**
 * Where a validator's secrets rest, and the commands that make and move them.
 *
 * <p>A key is safe to use only together with its signing log, so these commands treat the two as
 * one: a new key gets a trusted log, and a switch retires the old log before the secret goes
 * anywhere. Secrets come from files or the terminal, never from arguments, and are never printed.
 */
package kestrel.node.keys;
