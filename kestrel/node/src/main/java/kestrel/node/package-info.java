/** The event loop that joins the modules, its configuration and the command line. */
package kestrel.node;
