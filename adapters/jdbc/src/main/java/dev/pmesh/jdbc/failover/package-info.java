/** How a client finds the primary among a shard's three servers, with or without a guard. */
package dev.pmesh.jdbc.failover;
