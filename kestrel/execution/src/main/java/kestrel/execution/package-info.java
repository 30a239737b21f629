/** Host functions, importing and building blocks, and the transaction pool. */
package kestrel.execution;
