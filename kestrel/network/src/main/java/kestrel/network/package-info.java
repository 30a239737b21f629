/** The transport between peers. */
package kestrel.network;
