/** Keys and the signing log: the only module that can sign. */
package kestrel.signer;
