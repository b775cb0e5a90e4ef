/** The enforcer's writer of audit records, which waits for two of a cell's three wardens. */
package dev.pmesh.enforcer.internal.audit;
