/**
 * What RPC clients are shown of consensus. {@link kestrel.node.clients.HeadPublisher} moves their
 * view only to what the engine has heard is on disk, and before anyone is notified.
 */
package kestrel.node.clients;
