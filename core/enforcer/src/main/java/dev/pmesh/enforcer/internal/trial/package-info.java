/** What stands in for leases, the registry and the audit in an instance on trial. */
package dev.pmesh.enforcer.internal.trial;
