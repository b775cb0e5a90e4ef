package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.spi.Divisible;

/**
 * Owns a zone whose batch has the entries of several senders. The guard runs that only if each
 * entry keeps its own members and the zone learns nothing from the table. Any other fails before it
 * changes anything, so that each sender's entries can be sent by themselves.
 */
public interface SharedBatch extends Divisible {}
