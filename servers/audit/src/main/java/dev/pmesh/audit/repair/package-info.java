/** How a warden copies what it lacks from the others of its cell. No I/O. */
package dev.pmesh.audit.repair;
