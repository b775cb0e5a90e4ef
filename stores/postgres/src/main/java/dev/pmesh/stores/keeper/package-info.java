/**
 * Failover for a shard of three PostgreSQL servers. Each server is run by a keeper, and the three
 * keepers choose the primary. The reasons for the rules are in journal/database-failover.md.
 */
package dev.pmesh.stores.keeper;
