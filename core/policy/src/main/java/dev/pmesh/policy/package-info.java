/** Labels, their lattice and the policy compiler. Everything here is immutable and does no I/O. */
package dev.pmesh.policy;
