/** BLAKE2b and Ed25519. */
package kestrel.crypto;
