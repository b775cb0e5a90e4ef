/** One warden's batches: checksummed logs, and indexes that can be rebuilt from them. */
package dev.pmesh.audit.store;
