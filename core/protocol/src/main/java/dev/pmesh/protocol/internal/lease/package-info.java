/**
 * The lease protocol and the decisions of roots and wardens, free of I/O.
 *
 * <p>Clocks and outgoing messages are passed in, nothing here starts a thread, and nothing is
 * thread-safe: a host calls each object from one thread. The numbered rules that comments mention
 * are those of docs/code.md.
 */
package dev.pmesh.protocol.internal.lease;
