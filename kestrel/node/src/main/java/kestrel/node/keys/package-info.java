/**
 * Where a validator's secrets rest, and how they and their signing logs are opened.
 *
 * <p>A key is safe to use only together with its signing log, so the commands treat the two as one:
 * a new key gets a trusted log, and a switch retires the old log before the secret goes anywhere.
 * Secrets come from files or the terminal, never from arguments, and are never printed.
 */
package kestrel.node.keys;
