/** An enforcer's leases: finding a cell, and holding grants from two of its wardens. */
package dev.pmesh.enforcer.link;
