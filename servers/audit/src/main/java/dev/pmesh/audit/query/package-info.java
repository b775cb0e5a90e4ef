/** Queries: what one warden works out, and how a reader merges the answers of all. */
package dev.pmesh.audit.query;
