/** JSON-RPC, metrics and the status page. */
package kestrel.rpc;
