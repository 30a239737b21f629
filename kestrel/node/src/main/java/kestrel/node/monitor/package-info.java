/**
 * What an operator looks at: the status page, Prometheus metrics and the health check.
 *
 * <p>All three are drawn from one {@link kestrel.node.monitor.Overview}, taken when somebody asks,
 * so they cannot disagree with each other, and a node that nobody watches pays nothing for them.
 */
package kestrel.node.monitor;
