/**
 * The options, results and exceptions of {@link kestrel.store.Store}, which its inner packages
 * share.
 */
package kestrel.store.api;
